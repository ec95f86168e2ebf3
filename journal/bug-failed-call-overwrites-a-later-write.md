# A failed call overwrote the write that its caller made after the error (core5/07)

A model's test found it.

- **How it showed.** A call without the monitor ran `rate = slowLibraryCall()`, and its thread failed. The caller got the error and set the field, which was acknowledged. Then the dead frame came out and stored. If anybody was in the object, that store stayed.
- **Cause.** Nothing stopped a dead frame's store. It stayed beside writers in 0.2.0 and 0.3.0, and also beside readers once they [took dead writes over](bug-private-lock-passes-on-before-the-undoing.md).
- **Fix.** A dead call is armed in the write barrier until it leaves. `LaterWrites` knows which fields living frames have marked since its death. `ChangeWatcher` throws the thread's error before a store into a field that one has assigned, and before a change of a saved part if one has marked a field that the call has reached. Semaphores, locks, latches and blocking queues are left out, since others wait for what is given back there.
- **Tests.** `FailedCallsWritesTest.aLateStoreOverwritesNoWriteThatFollowsFromTheError`, `norDoesALateChangeOfACollection` and `norALateStoreUnderAPrivateLock`, all seen failing.
- **Cost.** The barrier is on while a dead call is in an object. A late `finally` that counts down what others have counted meanwhile gets the error there, so the count stays too high, as it would after a crash of the object's node. If the error keeps it from an `unlock`, the object is loaded afresh. A stamp is not given back then.
- **A failed attempt.** The first version refused `rates.remove(k)` in a late `finally` that went on to `unlockWrite`, and the lock stayed held. `aLateHandlerStillGivesBackItsStampAndItsPermit` showed that.
- **Not taken.** Refusing every store of a dead frame would stop each `finally { busy = false; lock.unlock(); }`.
- **Still open.** A dead call counts as cleaning up for 200 ms, and for as long as it has a lock that it had when it died. Meanwhile it may change a part, or assign a field that it has read. The barrier cannot tell `waiting--` or `pending.remove(id)` from a stale result. `norIfItChangesACollectionUnderALockThatTheWriterDoesNotTake` shows it. By the code, a change that the barrier cannot name is not stopped either, nor one of a part that has never been saved.
