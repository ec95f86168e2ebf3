# A read lock that nobody held made an undoing fail the whole object

Find `late/06` (new since 0.5.0, never released). A model's test found it.

**How it showed.** An undone hold had added a part that keeps `lock.readLock()` in a field, while another call had an unrelated permit. A call that only slept in the object got a `ThreadFailedError`.

**Cause.** `HeldLocks` took each half of a read-write lock as held, since a half has no method that tells.

**Fix.** It reads the state that both halves share. They count as held while either is. A view of a `StampedLock` still always counts as held.

**Test.** `HeldHalvesTest`.

**Cost.** Two field reads for each half that an undoing meets.
