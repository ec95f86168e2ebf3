# Closed sessions stayed in the heap

Find `connect4/04`. A model's test found it.

**How it showed.** Each test opened a session and stored 1 MB. The 120th failed with `OutOfMemoryError`.

**Cause.** A session had six `ClassValue`s and a `ThreadLocal` whose values led back to it. Classes and threads hold such values strongly, so their weak keys were never cleared.

**Fix.** The `ClassValue`s are maps that the session owns (`PerClass`). A thread that begins in a new session drops its segment of the closed one.

**A wrong guess.** The find named only the `ClassValue`s, and replacing those freed nothing. The flight recorder's paths to the roots showed the thread-local.

**Test.** `EmbeddedTest.aClosedSessionLeavesTheHeap`.

**Cost.** A living thread still keeps the last session that it used. An open session keeps each class whose objects it has copied or refused, and so that class's loader. No speed was measured.
