# Attempts: a visit that makes nothing but a body

A visit of 51,700 instructions spent most of them on making and unmaking its objects. This is the object's side, and [heads without segments](core.md#heads-without-segments) are the thread's.
The result is in [the manual](../docs/internals/brief-visits.md).

## The options

| way | for | against |
| --- | --- | --- |
| Run a bounded method under the loop lock, as planned | one hold of the lock, and no second look at the object | The proof must bound every loop, also in the JDK's collections. No class may load there, and cold code makes interrupts late. A call that turns out to need a thread must be converted in the middle |
| **Run it without the lock on a private body, and check when it ends; chosen** | Any method of a plain class may try. Whatever is not understood throws the attempt away, so there is no conversion, and a new hook is safe by default | Two holds of the lock. A lost attempt costs about 21,600, so each method must learn whether to try |

## The counts

Instructions by `bin/steps`, from one run each, as means of 8 to 25 visits. The first column is of cb01eca6, and the second of 6a011d35.

| a facility's visit | before | now | goal |
| --- | --- | --- | --- |
| its call arrives | 6,000 | 5,200 | |
| finding the object, and copying its state | | 2,900 | |
| the load, the arguments, the method, the next request and the tail | | 9,300 | |
| the release: encoding, checks and write | 12,500 | 7,600 | 3,000 |
| of that, the write with its edits and sets | 7,300 | 4,800 | 2,000 |
| leaving with the last call | | 8,400 | |
| **arrival and visit** | **57,700** | **33,400** | **15,000** |
| the visit alone, with [a list and a map](attempts/stops-with-collections.patch) in each stop | 70,000 | 34,900 | 35,000 |
| distinct code in the visit, KB | | 110 | |

Only the goal for collections was met, and barely: the median was 36,800, and the 70,000 is from [an earlier count](core.md#lists-and-maps). No method is left that takes over 650 by itself, and a real call costs about 90, so trimming has little more to give.
At 8b18a272, 23 of 25 calls that came to a facility from another node were kept, and the visit took 28,500.

## Time

`bench peak --rate 7700 --kill-node --seconds 30` ran three times for each commit, in turn, on an idle 32-vCPU AMD EPYC guest. The flat stops and those with collections ran side by side, on 6 cores each.
The later commit also has the thread's side, and every other change between the two. No run had a violation, and none held.

| stops | commit | p50, ms | p99, ms | µs a plan |
| --- | --- | --- | --- | --- |
| flat | cb01eca6 | 36, 36, 25 | 109, 78, 60 | 713, 707, 668 |
| | 8b18a272 | 26, 32, 25 | 62, 63, 51 | 675, 698, 679 |
| with collections | cb01eca6 | 40, 46, 31 | 126, 114, 68 | 709, 720, 695 |
| | 8b18a272 | 28, 34, 25 | 56, 76, 52 | 684, 704, 683 |

**CPU a plan fell by 4%, which is within the earlier commit's own range.** The pacer fills the cores, so a gain shows sooner as latency: the p99 was lower in each pair of runs. Fewer cores were not tried.

## The steps

| step | gain |
| --- | --- |
| Attempts | the visit went to 29,500 |
| Cells are read and edited where they lie, and the loops over words and records have no calls | about 2,000 |
| Flat code for lists, sets and maps of scalars | with attempts, the visit with collections went to 40,500. A quote's codecs went from 3,660 to 2,260 |
| A load leaves out the collections that the method has never used, and the release copies their bytes | reading went from 7,000 to 2,500, and writing from 3,900 to 2,200. The benchmark's own classes gain nothing |
| Attempts beside frames that wait, with `notify` | before it, 0.75 visits a plan found their facility in use, and every answer found its quote so. An answer now takes 20,200 |

## Not built

| | why |
| --- | --- |
| A generated entry for each operation | The arrays of boxes, the handle and the reference were put at 6,000. In an attempt it would save an estimated 1,500, and be a second description of a request |
| Turning an attempt into an ordinary frame at its first real call | It would still make the segment, the resident object and the monitor. The estimate was 8,000 to 10,000 for each such frame. It was [built later](resting-frames.md), and the estimate was too high |
| A smaller log | Narrower fields in a record would save an estimated 10 to 17% of the bytes, not the 40 to 50% that format 4 has added. The log's limit is the same, so only the rate of writes has risen |
| Cheaper backups and acknowledgements | A backup applies a record in about 2,400 instructions. Sharing streams among shards had gained 2% in a stand-in |

## Wrong guesses

- **Every effect was to ask for the thread's segment first.** `Thread.sleep` and the changeable fields of enum constants did not, so a lost attempt could have taken them twice. They now end it. `BriefVisitsTest` counts each kind of step.
- **An attempt that had used its time slice was to be a long one.** It was mostly one that the system had descheduled, and one such attempt stopped its method's next 16,000. It now gets a second slice.
- **The simulation was thought to make attempts.** Its application did not pass the question on, so it made none, and passed. Three mutants that it missed showed that.
  It still misses two: a holder that has not written yet, and a hold that changes nothing. `KeptAttemptsTest` has those.
- **A waiter's lambda was to find that its body had been replaced, and use it as a handle.** It read the old fields, so the waiter never woke. This was never released.
  A waiting frame may now hold only numbers and strings. To allow a record of those too, its class must be looked at beforehand, without the lock.
- **Fewer instructions were to be as much less time,** again. A node's batch holds the messages of about two plans and [begins with cold caches](cold-batches.md), so about half of its time is paid once for each line of code that it touches.
  While any usual call takes the ordinary path, attempts *add* lines to the batch.
