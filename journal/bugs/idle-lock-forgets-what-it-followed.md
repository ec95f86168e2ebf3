# A write survived without the write before it under the same lock

A model's test found it (`recovery/01`).

**How it showed.** An object served only as a lock. A worker wrote a booking under it, a client then wrote a receipt under it, and the worker's node was killed. The receipt survived, and the booking did not.

**Cause.** A release gives the holder's unsaved records to the object. A hold that changes nothing makes no record, so only the resident object had them, and it left the heap as soon as it was idle.
The same happened when a shard was handed over, and when a borrowed object went home. One test even said "an idle object forgets its visitors", and worked around that.

**Fix.** `ResidentObjects.drop` is the one way out of the heap, and it now keeps the set by its key (`LeftDependencies`). A loan's last message already had room for a set, and now has the object's.
At a hand-over, a key with such a set counts as borrowed and is given back at once, so the new primary opens it only when the set has arrived. No format changes.

**Not chosen.** A record for each hold that changes nothing would also do, but would make readers write. Keeping a borrowed object until its set is saved could keep a hot one on loan for ever.

**Left.** If the lock's own node dies, its set goes with it. [A later fix](idle-lock-fails-over.md) has that.

**Test.** `IdleLocksTest`, whose four cases fail without the fix.
