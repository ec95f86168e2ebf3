# A node's heap follows its live data

**Problem.** Nodes must start small (400 on a machine) and still take gigabytes when they need them. With G1's default
sizing, a node with 140 MB live grew its heap to 3.3 GB within 30 s, never ran a marking cycle, and kept growing its
resident memory. G1 expands whenever pauses take over about 1% of the time, and on busy cores they always do.

Each row is one short run of `peak` at 2,000 plans/s on 4 nodes with 200,000 objects. The machine had about three
runnable threads for each core, so the sizes mean something and the pause times do not. The first run was longer, and
also added and drained a node.

| options | heap | most resident |
| --- | --- | --- |
| defaults | 3.3 GB | 1.7 GB |
| young generation capped at 96 MB, `GCTimeRatio=3`, huge pages | 7.7 to 11.6 GB | 1.3 GB |
| no growth by pause time, 65 to 85% free after marking | 0.8 to 1.7 GB | 0.95 GB |

The second row was a wrong guess: a small young generation collects more often, which G1 reads as a reason to grow. The
third is in `conf/node.options`. It ran four or five marking cycles a minute, with no full collection and no failed
evacuation.
