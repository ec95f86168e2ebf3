# A scan left its copy in a static, and confirmed writes went to that copy

Find `connect/01`, by a model's test.

**How it showed.** After one scan, each booking succeeded and none was saved.

**Cause.** A load hook put `this` into a map of the process. A scratch copy was a plain object to every thread, for ever.

**Fix.** `ScratchCopy` has one rule for scans, the tools' views, peeks, the check and the migration. A copy is plain only to its own code, and a handle to all other code.
The find proposed to make it a handle when the look is over. That would still lose the writes that come while the view runs.
A hook may leave a part in a static too, so the parts are frozen when the look ends. A change that comes while the filter or the view runs is still lost.

**Test.** `ScanTest.aCopyThatIsLeftInAStaticLeadsToTheRealObject` and `aChangeToAPartThatACopyHasLeftInAStaticIsRefused`.

**Cost.** A claim for each part of a scanned object that has a hook. A read of a volatile flag in each call, and a look at the thread's locals once the process has made a copy. A thread that gets the copy by a queue, and not as a task, reaches the real object.
