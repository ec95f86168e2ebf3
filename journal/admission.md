# Pacing the start of threads

**Problem.** Offered three times what it could hold, a small cluster fell from 27,400 to 6,100 plans a second and took 56 s to drain. A node
with a long ready queue told each origin to start nothing for 20 ms ([earlier tries](surviving-a-kill.md#admission-took-three-tries)). That
had two faults. Among 400 nodes one is always behind, so the veto needed a second, slower setting for large clusters. And under `plan` it
never fired: the threads queued for monitors, behind one hot key's convoy, while the ready queues stayed short.

| option | outcome |
| --- | --- |
| A limit on live threads | Dropped on paper. An origin cannot tell a queued thread from one that waits 4 s for a quote |
| Count the threads that stand in a monitor's queue | Dropped on paper. A queue behind a long hold would stop all starts, perhaps of the thread that the holder waits for |
| Lower the rate for each warning | Dropped on paper. One node's warnings would weigh as much as all nodes' |
| Report long waits when they end, and steer by their mean over all threads | Kept |

`plan` on busy cores, one run each, at about three times the rate that was finished. The first ran on 5 nodes and 8 cores, and the second on 4 and 6.

| | offered | finished | live threads | largest node | drained after |
| --- | --- | --- | --- | --- | --- |
| the veto | 60,000 | 15,848 | 174,330 | 3,955 MB | 15 s |
| reported waits | 50,000 | 16,834 | 3,830 | 1,093 MB | under 5 s |

The number of live threads still swings between 500 and 6,000, since a wait is reported only when it ends. We did not tune that.
