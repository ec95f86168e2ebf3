# Clearing a shard without slowing its failover

[Rule 7](keep.md#the-protocol) adds an entry of the controllers' log to each failover, and rule 8 a save. A failover was to be no slower for that.

Both builds ran in turn, on 3 cores of a loaded machine, so the figures are noisy. A failover is the median of nine kills.

| | with clearing | 0.4.0 |
| --- | --- | --- |
| a failover, as first built | 308 ms | 207 ms |
| with the two changes below | 268 ms (202 to 427) | 265 ms (205 to 500) |
| a restart of 3 empty nodes, three runs | 10.0 to 10.9 s | 10.5 to 10.8 s |

A trace showed the clearing queued behind the barrier's end, and a repeated eviction taking a whole entry. The leader now drops such repeats. It also holds the barrier's end
for up to 100 ms, so that it shares an entry with the clearing. The two were not timed apart. Opening a shard still costs one more save, which took 11 to 22 ms there.

## Naming the shards that may lack writes

The plan had an epoch for each shard. A flag was enough: `weft status` and the console show it, and `weft accept-data-loss` on a ready cluster dismisses it.

## What the simulation misses

It catches three of clearing's eight mutants. Three others survived 400 seeds, and two were not tried there. Each of those five names the unit test that catches it.
