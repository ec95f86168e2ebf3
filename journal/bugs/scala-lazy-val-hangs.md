# A Scala lazy val hung for good after its first caller died

Find `connect3/13`. A model's test found it.

**How it showed.** A client was killed while a `lazy val` of a shared object called another object. No later read returned, also after a restart.

**Cause.** Scala 3 marks the field while it works the value out. That is a write without the monitor, so it was saved before the call. The dead thread could not save its reset.

**Fix.** To saves, comparisons and loads, such a field is null while it has that mark or a waiters' latch (`FieldSlot`). So an object that was stored with the mark opens without it.

**Test.** `LazyValTest`, on stand-ins for Scala's classes. The find's script holds with Scala 3.3.7, also with a second reader waiting.

**Cost.** The initialiser runs again after such a failure, as it does in Scala after an exception.

**What that left** (`stuck-lazy-val`). The mark in the heap is reset by Scala's own `finally`, and stayed if a dead thread's handlers were skipped. The object now [fails over](../failed-calls.md), and a caller that was already waiting gets an error.
`DeadHoldersTest.aLazyValCanBeReadAfterItsFirstCallersHandlersWereSkipped` tests that on a stand-in.
