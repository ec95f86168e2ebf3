# The first write of a new test session threw `NullPointerException` (embed/10)

A model's test found it.

- **How it showed.** With the agent, a write just after `Weft.runInProcess` threw in one of some hundred sessions, and could stop the runtime.
- **Cause.** `MemoryShard` served from its start, but told its listeners of the term by a task on the loop. A write that came first found no `TermLog`. The warm-up and the rehearsal use the same shard.
- **Fix.** `MemoryMembers.joinNode` begins the term in the hold of the loop's lock that makes the node. Waiting for the loop in `InProcessSession` would have mended only that one user.
- **Test.** `TestSessionsTest.aNewSessionServesAWriteAtOnce`, seen failing.
- **Cost.** None.
