# A ready cluster did not name a failed disk

Find `tools3/06`. A model's test found it. The two leads below came from reading the code.

**How it showed.** Once the other nodes had made up for a node whose disk had failed, `weft status` listed it as up, and said only "Ready."

**Cause.** Such nodes were named only among the reasons for not being ready.

**Fix.** `Health` lists them apart, with the absent ones, and `status` prints them in any case.

**Test.** `DisksTest.aFailedDiskIsStillNamedOnceTheOthersHaveMadeUpForIt`.

**Cost.** One more field in the status message.

## Two leads that lose nothing

**`status --wait` can pass before a restarted machine's nodes have joined.** Ready means that any one machine can be lost, and that is true then. The next `drain` refuses
if it needs the absent nodes. Waiting for every absent node would hang on a machine that is gone for good. `status` now names them.

**`accept-data-loss` counts live voters, not sound ones.** With only one sound node left, a shard that has a voter with a failed disk stays out of service. That voter may have the newest
copy, and a full disk has lost nothing, so dropping it could destroy saved writes. Once it is stopped, the command works (`DisksTest.anAcceptedLossKeepsAVoterWithAFailedDiskUntilThatIsStopped`).
The command had said only that the shards were coming back, and now says this.
