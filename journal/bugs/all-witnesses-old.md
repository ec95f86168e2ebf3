# Old controllers and an old node serve an older state

`all-witnesses-old`. A model's test shows it. Open, and beyond [what the guarantees assume](../../docs/guarantees.md#what-they-assume).

**How it shows.** A cluster of one node gains a second, and takes a write. The controllers and the first node come back on copies of their disks from before that,
and the second node stays down. The older state is served.

**Why it cannot be fixed.** Every running process has exactly the disk that it would have after a power cut at the time of the copies, and then it must serve (P9).

**Test.** `LostDisksTest.oldControllersAndAnOldNodeServeNothingThatALaterNodeHasOverwritten`, among the long tests.
