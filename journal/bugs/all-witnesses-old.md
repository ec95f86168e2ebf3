# Old controllers and an old node serve an older state

`all-witnesses-old`. A model's test shows it. It is a limit, beyond [what the guarantees assume](../../docs/guarantees.md#what-they-assume).

**How it shows.** A cluster of one node gains a second, and takes a write. The controllers and the first node come back on copies of their disks from before that,
and the second node stays down. The older state is served.

**Why it cannot be fixed.** Every running process has exactly the disk that it would have after a power cut at the time of the copies, and then it must serve (P9).

**Attempts on that argument.**

| idea | why it fails |
| --- | --- |
| Wait for every node that was ever a member | The list of those is on the old disks too. |
| Compare wall clocks | A long power cut looks the same. |
| Stamp each folder with its inode or birth time | A snapshot of the volume keeps those, and an honest move to a larger disk changes them. |
| Ask the clients | They keep nothing across a restart. |
| Have an operator confirm each cold start | Service must return by itself. |

**What could be fixed.** When the later node came back, it was admitted, and recovery took whichever copy had the higher stamp. One of two histories, each with acknowledged writes, was overwritten without a word.
Now a controller refuses a node that remembers a change of voters which the map of a shard in service never made (`Placer.forkedShards`). The node's data stays, and the refusal says how to keep either history.
The check is in `Admission` and not in the state machine, so stored logs replay as before.

**Not detected.** The node joins while none of its shards is served, or each of them has since changed its voters more often than in the lost history. To tell those apart, each history would need a name of its own on every disk.

**Test.** `LostDisksTest.oldControllersAndAnOldNodeServeTheirStateButRefuseALaterNodeAndSpareItsData`, among the long tests.
