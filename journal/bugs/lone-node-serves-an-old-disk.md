# A lone node served a disk that lacked its last saves

Find `lone-disk`. A model's test found it.

**How it showed.** A cluster of one node came back on a copy of its disk from just before an acknowledged write, and served the older state.

**Cause.** Only the controllers can tell that the one disk has gone back. They heard of a save up to 100 ms after it had been acknowledged.

**Fix.** With one voter, a record is saved only once the map shows its stamp (`Leader.witnessed`). That includes a term's start, since the start makes
the earlier terms' last records readable. The report goes out with each sync, and the controllers treat it as urgent.

**Tests.** `DisksTest.aLoneNodeDoesNotServeADiskThatLacksOnlyItsLastSave`, and in `LostDisksTest`, `aLoneNodeRefusesADiskThatLacksItsLastWrite` and
`aLoneNodeAcknowledgesNoWriteThatTheControllersHaveNotHeardOf`. The earlier test had a write acknowledged while all controllers were dead, which is now what must not happen.

**Cost.** Each save of a cluster of one node waits for an entry in the controllers' log, and stops while they elect a leader. On three cores of a crowded machine, one caller's write took 13 to 40 ms, and 5 ms before.
In two kills and two pauses of the leading controller, the slowest took under 1 s and none failed. Larger clusters pay nothing. No format changes.
