# Two old disks undid writes of other shards

What is left of `tools3/04`, a model's find; see `two-empty-disks-undo-other-shards.md`. Its name is `two-old-disks`. It is beyond what the promises assume.

**How it showed.** Two of a shard's copies came back old, and the third lagged. The shard went on from the third, and called records lost that it had called saved. Other shards
undid what had followed those.

**Cause.** The three disks then look as they do after a crash that came before the save. There the undoing was required, since a log could store a write without its cause.

**No rule for recovery could fix that design.** Let record R be on its way to copies A and B, while C lags, and let another shard have stored W, which follows R.
In one run the power fails now. R is lost with no disk harmed, so W must be undone. In another, A and B store R, both writes are acknowledged, the power fails, and
A and B go back to their disks of the first run. Now W must stay. Every disk is the same in both runs, the controllers' too.

So it seemed that a fix must put each save on a third disk before it is acknowledged.

**Tried, and undone.** Each is a few lines in `Leader`, and with each the shard no longer calls the saved record lost. Each ran 200 random seeds, which the product passes.

| attempt | what came of it |
| --- | --- |
| Count two restarted copies like two empty ones | It breaks the promises within their assumptions: P5 in seed 87, and in seed 158 a write survives its cause |
| Save only what every sound voter has | One slow backup stalls the shard, and a shard with two voters still has the bug. In seed 170 a thread failed that no fault had touched |
| Have the controllers hear of each save, as for a shard with one copy | The seeds pass. But every save waits for the controllers' log and for a new view, which goes to every member, and nothing is saved while they cannot write. After two old or empty disks the shard waits for an operator, so `whatTwoEmptyDisksTookStillCountsAsSaved` fails |
| Wait for the third copy, and for the controllers only if it is slow or missing | Every flush goes to every copy, and the shard waits for an operator as above. Nine other cases of `FlushTest` and `DisksTest` fail. In seed 108 a thread failed that no fault had touched |

The third puts the controllers on the path of every write, which is another design, for a case beyond the assumptions.
In one short run of `weft bench hot` on 8 nodes, on an overloaded machine, it took 20.6 s of CPU for 1,000 plans instead of 11.9 s, and the controllers 0.81 cores instead of 0.18.
No larger real cluster was tried. Seeds 108 and 170 were not traced.

**Fix.** [Records travel with the thread](../keep.md), and a log stores R before W. The first run above can then no longer happen, so nothing is ever undone, and nobody asks a shard what became of a record.

**What is left** is the [loss itself](../keep.md#two-bad-disks), which is among the limits.

**Tests.** `SimulationTest.twoOldDisksUndoNoWriteOfAnotherShard` has whole clusters: the damaged shard loses R, and every other keeps its W.

`DisksTest.andSoDoesWhatTwoOldDisksTook` asked the damaged shard to call R saved, since that answer kept W. The question has gone with the undoing. What remains is the log's true cut, by which a shard
replays its guests, and that must not cover a record which the log lacks. So the test keeps its faults as `twoOldDisksTakeOnlyWhatTheThirdCopyLacks`, and requires service again with all that the third copy had.
