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
| Report long waits when they end, and steer by their mean over all threads | Kept until 0.4.0; see below |

`plan` on busy cores, one run each, at about three times the rate that was finished. The first ran on 5 nodes and 8 cores, and the second on 4 and 6.

| | offered | finished | live threads | largest node | drained after |
| --- | --- | --- | --- | --- | --- |
| the veto | 60,000 | 15,848 | 174,330 | 3,955 MB | 15 s |
| reported waits | 50,000 | 16,834 | 3,830 | 1,093 MB | under 5 s |

The number of live threads still swings between 500 and 6,000, since a wait is reported only when it ends. We did not tune that.

## A window of threads in flight

**Problem.** The reports failed both ways. Plans that lock 5 to 8 of 50,000 objects make many short queues, which were never reported: at three times the capacity 146,146 threads
were let in, and one kill made 16,721 errors late. And one long queue held back every start, for up to 12.6 s. Nothing was refused before 30 s. So the reports are gone.

| option | outcome |
| --- | --- |
| A limit of 5,000 live threads | No late error, but starts waited 16 s, and 30,000 waiters could not exist |
| Count only young threads | Dropped on paper. Under overload threads grow old, and each would make room for another |
| Tell the origin whenever a thread parks or wakes | Dropped on paper. Every call would pay for it |
| Use the heartbeats, which name the threads that make progress | Dropped on paper. They come once a second, and take a lock's queue for progress |
| The origin asks how many are idle, while the answer matters | Kept |

A plain window would stop all starts as soon as a fault had stalled 2,000 threads, and for good beside 2,000 long-lived workers. Hence the trickle past it.
To refuse after a fixed wait would refuse a burst, and the retries after a kill. So only newcomers to a standing queue are refused.

**What it does not do.** The window is for each origin, so many clients add up. Calls from ordinary threads count, but are never held back. A queue at one monitor
is bounded only by the 200,000 live threads, since a start does not say which locks it will need.

Single runs on 8 cores of a busy machine, with 5 nodes and one kill:

| offered | in flight at the kill | late errors | slowest error | refused | ended, of the capacity |
| --- | --- | --- | --- | --- | --- |
| three times the capacity | 1,989 | 0 of 1,346 | 4.6 s | 72%, at once | 83% |
| a third of it | 93 | 0 of 81 | 3.4 s | none | |

The starts that queued in the first seconds of overload still waited up to 7.2 s. Later ones waited about 0.1 s.

The first census paused only for as long as its scan had taken. We blamed that when `peak` took 1.17 CPU-seconds for 1,000 plans, but with far longer pauses it took 1.26.
They stay, since they bound the cost.

Two checks of the older rule hold for this one too, in `InFlightTest`: one slow node holds nobody back, and retries after a failure are paced. The second [did not at first](surviving-a-kill.md#a-collapse-on-full-cores).
