# A stuck thread lost its permit or stamp to a new copy of its object

A model's test found it. It was named `stuck-with-a-permit`.

**How it showed.** A failed thread ran on in library code in a discarded object, and another got its permit in the next copy.

**Cause.** `ResidentObject.mayBeLeftBehind` counted only locks and plain monitors.

**Fix.** Permits and stamps count too.

**Test.** `ObjectFailoverTest.aStuckThreadKeepsItsPermitThroughAFailover`, and the same for a stamp.

**Cost.** A discarded object waits for a stuck call that has used a permit or a stamp, even if it has given that back.

**What failed.** A thread with a stamp that waited in `super.acquireUninterruptibly` then kept its object closed (`UninterruptibleWaitsTest.norDoesOneInAnOverride`). That wait had never ended; the thread had only been left behind. It now ends as the others do.
