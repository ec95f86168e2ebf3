# A call lost a `setValue` after its own refused hold

A lead among the `chain` finds, which a model's test gave. A test then showed it.

**How it showed.** A call had an entry of a `HashMap`. Its own hold removed that key, put it back, and was refused. The call caught the error, its `setValue` returned, and the write was nowhere.

**Cause.** The saver's frames never fail, and rely on claims to refuse a stale part. But the parts are claimed only by the undoing, when the old node has already left the map.

**Fix.** The undoing marks each frame of the saver's that has gone through an undone field, unless its values are known and none is stale. Such a frame may change only the entries that the state has (`LostPlaces`).

**Test.** `UnseenPartsTest.anEntryThatTheCallersOwnRefusedHoldHasRemovedLosesNoWrite`, which got "raised" with the old value before.

**Cost.** An entry does not name its map, so for the rest of that call `setValue` is refused for a local map's entries too. `put` still works.

**Not taken.** Claiming the parts before such a hold would walk the state in every call that iterates and then locks. A failover would fail all threads for an everyday refusal.
