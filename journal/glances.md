# Urgent threads in the middle of a batch

**Problem.** `plan` and `hot` are limited by how long their hottest lock is held, which is about twelve hops. [Earlier work](hot-locks.md) ran such an *urgent* thread first, and ended the sender's batch for it.
But its message still lay in the socket until the receiver's batch was over, and a sender with a backlog ended no batch early.

**Holds with a queue are now less than half as long on busy nodes, for about 3% of the throughput at saturation. Whether any higher rate is held on 12 cores is not known.**

## Method

3 nodes ran on 4 cores of an AMD EPYC guest whose other cores were overloaded. Every 0.5 s all processes drew the same variant anew, and each variant had 11 to 22 slots.
[The probes](attempts/glance-probes.patch) stamp each message, and divide an urgent hop by what the receiver's loop was doing. Hops are means, without those over 5 ms. Holds and rates are medians of slots.
The host's speed changed by half within minutes, so only the rows of one table compare, and holds are much noisier than hops.

## Where a hop went

`plan` at 11,000 a second, in µs. A *glance* reads the sockets between two threads, and writes only the urgent threads' connections.

| | before | a write at once, and a glance every 50 µs |
| --- | --- | --- |
| from its sending until it was written | 139 | 14 |
| from its sending until it was read | 619 | 155 |
| of that, while the receiver ran other threads | 268 | 42 |
| from there until it left again | 61 | 23 |
| **a hold with over two threads queued** | **4,900** | **1,600** |

`hot`, as the whole hop in µs. The first two had 60,000 objects at 5,000 a second. The third had 14,000 and the rule that was chosen below, and was limited by its lock.

| | a busy host | a calmer minute | with 3,900 threads queued |
| --- | --- | --- | --- |
| before | 159 | 67 | 163 |
| a write at once | 112 | | |
| and glances | 92 | 73 | 145 |

So `hot` gains little. Its batches are short already, and in the last column it ended 5,270 plans a second before, and 5,130 after.

## The price, and its bound

**Wrong guess: that a glance costs a microsecond or two.** It costs about ten, with the smaller reads, the extra writes and the new virtual thread that follows.
The first version was only timed below saturation. On 12 cores at 32,000 plans a second it then ended 26,200 to 28,600 in three runs. The build before ended all in two, and was starved by its host in the third.

`plan` in overload, in plans a second, and the hold in ms:

| variant | first cluster | second cluster | the same, later |
| --- | --- | --- | --- |
| before | 20,100; 11.9 | 15,600; 15.2 | 16,200; 15.0 |
| a write at once, and a glance every 50 µs | 17,200; 2.1 | | |
| every 500 µs, if the last batch left threads waiting | 18,300; 4.6 | | |
| **twice in the mean batch, and a write at once only while that is under 0.3 ms; chosen** | | 15,400; 6.8 | 15,300; 6.0 |

The chosen rule was not timed at moderate load. Its run on 12 cores gave nothing, since the guest's cores waited 250 to 900 s for the host's in each run of 70 s.

At 4,000 nodes it costs what it does at 4. No message is new, and a member that has sent no urgent thread in the last 10 ms takes no glance.

## What failed

| tried | result |
| --- | --- |
| After a queue, the next four holders that find the monitor free are urgent too (in 2be4aeb7) | In `plan` it seemed to halve the p50. But `hot` had 2.5 times as many urgent hops, and its holds with a queue went from 600 to 910 µs, and from 460 to 700 |
| Urgent threads before a batch's timers and tasks | Those took 1 µs of a hop either way, since most such threads come in at a glance |
| Polling without `sched_yield` | The hop took 126 µs for 73 |
| A glance every 15 µs | 86 µs for 73 |

## What stands in the way

- **`plan` needs more CPU than there is.** A saturated leader took 135 to 200 µs a plan, as the host went. At 39,000 a second, eight leaders have 205, and more sockets than these.
- **Each collection stops a leader twice for about 12 ms,** while it [enters its compiled methods anew](heap.md#a-cycle-within-touched-memory). That is one `cpuid` for each, which took 4.6 µs in this guest. JDK 25 has no option against it.
- **Of a plan's 6.1 returns, 1.8 lose their attempt** on 3 nodes. In 0.6 a frame holds its monitor across the callback, has changed an array, and keeps an object in a variable, so it is not known to be apart.
  The other 1.2 are probably that thread's outer frames on the same node, whose held states are forgotten when a Java thread passes. To compare the variables with the body's parts would save an estimated 3% on 8 nodes.
- **An urgent call is never an attempt,** since an unlisted head has no weight. It takes a thread of its own.
