# A shutdown with `--drain-on-stop` left every copy on the last machine

A model's test found it (`upkeep/01`), and also that a machine with a new disk stayed drained (`upkeep/06`).

**How it showed.** Three machines were stopped in turn, and the last one's disk was lost. All 300 objects were gone.

**Cause.** The stop ran an ordinary drain, which means "retire". So each stopped machine lowered the number of machines and zones that the planner wanted, and its copies were deleted.
Only a note on the machine's own disk said that it would be back.

**Fix.** A stop has a mark of its own in the shard map (`Node.stopping`). The node gives up its primaries, and a copy only where the shard stays as widely spread. It still counts as expected.
The mark ends with the incarnation, so there is nothing to take back and no note. A note that 0.5.0 left is still honoured.

**A wrong guess.** At first only `Planner.relieve` handed the primaries over. A shard that lacks a copy never gets there, so the second of three machines kept its primaries.

**Cost.** A request, a command and version 5 of the shard map, from level 2 on. Before an upgrade is finalized, a machine stops without a drain. Lowering `replicas` no longer retires a pod's nodes, since that is the same SIGTERM as a restart.

**Tests.** `PlacerTest.machinesThatStopInTurnGiveUpNoCopyThatKeepsAShardSpread` and the two after it; the new disk in `MachineCommandTest`.
