# What a plan allocates, and what less of it buys

**Problem.** [Most of the slowest plans meet a collection](heap.md#a-cycle-within-touched-memory), and cycles come as often as the heap fills. The goals were under 15 KB allocated for each `peak` plan, under 2 KB for a parked one, and then 5 cores, 4 cores and 6 GB.

**All were missed.** The nodes allocate a quarter less, and a parked plan keeps what it did. No gain in p99 was shown.

## Method

async-profiler sampled the allocations of all processes for 8 s. `peak` ran on 8 nodes and 6 cores of a very busy AMD guest, with 150,000 objects at 3,850 plans a second. So few objects make more of them hot, and more plans share a quote, than at full size.
The old build is 109e6ff6. The new one also has the first changes to links' buffers, which show little at this rate.

| | before | after |
| --- | --- | --- |
| the nodes, bytes a plan | 55,900 | 41,400 |
| the driver, without its stacks; the other client | 4,000; 2,700 | 3,740; 2,610 |
| a node's live heap: MB; objects | 50.5; 286,000 | 49.7; 287,000 |
| the driver's, with 14,300 parked plans | 54.8; 611,000 | 54.6; 567,000 |

## What each change gained

| change | bytes a plan, before | after |
| --- | --- | --- |
| A visit and its two frames are used again, once it has been kept | 6,260 for all frames and visits | 630 |
| So is a head, with its baggage and its call chain | 2,090, and 770 for the chains' arrays | about 500 |
| Tails arrive in the head's own array, and the next is written after them | 3,260 | 1,100, nearly all for heads that are listed |
| The state of an object that is not in the heap is read and written in spare arrays | 3,810 | 1,980 |
| `Identity` keeps its rare fields apart, and takes 56 bytes for 104 | 2,110 | 1,110 |
| Pointers are released through one key | 710 | 450 |
| A thread gets its latch only when it is joined, and one lambda for two | | 3 of a parked thread's 30 objects on the driver |

The chains' first figure, and those of the third, fourth and sixth rows, are of another run, with 400,000 objects at 7,700 a second.

A node keeps at most 256 heads, one visit and 1 MB of states, whatever the cluster's size. No message has changed.

**How reuse is kept safe.** A visit that was lost is never used again, since it may have broken off anywhere. A head is given back only by the one job or save that is due for it. What outlasts a head gets copies.
`ReuseTest` sets every field by reflection, so a new field that is not cleared fails it. [A patch](attempts/poisoned-spares.patch) overwrites all that is given back, and with it 400 seeds and the tests of visits and travel passed.
A review added checks that a head has one thing due at a time. They held through 2,300 seeds, and on four nodes with 30,000 small objects beside a feed, scans, a backup, a drain and a kill. `RandomClassesTest` writes its states over used arrays.

**Wrong guess: that every head should have its room for tails.** A backlog has thousands of heads that are used once, and each would have cost 768 bytes more than before. A head now gets that room when it is used a second time.

## What is left

No site has over 6% of the 41 KB. These are rough sums of the larger ones.

| kind | KB | why it stays |
| --- | --- | --- |
| segments, frames, calls and resident objects of frames that stay | 4 | They are the parked state. As bytes, [seven protocols](resting-frames.md#the-options) would each have to serve two forms, and a kill would convert thousands at once |
| the records that arrive, and own writes | 4 | They are remembered until the horizon passes |
| bodies, arguments and handles, with their tables and identities | about 8 | The application's own objects. To load into an old body needs new generated codecs, and its arrays would keep their identity hashes |
| requests and names | 3.5 | Spare arrays would save about 1.3 |
| tails and passed members | 4 | |
| readers, saved locals, small records and virtual threads | about 7 | A crowded member inlines too little for the compiler to remove them |

Through a kill on 5 overloaded cores a plan took about 56 KB, since more calls get segments and the links' buffers grow. So **the gain is smallest just when it is needed most.**

Of a node's 50 MB, 35 are byte arrays, mostly replication's tails. Parked plans have about a third of its objects.

## What follows for the collector

**The young generation was not taken.** With 8 MB young and the old allocation, on single nodes of an overloaded cluster, 2 to 4 MB survived each collection. G1 paused for 8 to 27 ms and the serial collector for 6 to 25, up to ten times a second.
In G1, scanning the old heap's cards took nearly as long as copying. The changes above remove only what died young anyway.

**Class unloading costs the leader after all.** Two of four nodes ran with `-XX:-ClassUnloading`, for five or six cycles each.

| ms for each cycle | with unloading | without |
| --- | --- | --- |
| the leader enters compiled methods anew | 21, 23 | 13, 13 |
| the collector's threads | 141, 138 | 160, 154 |

Without unloading the collector probably disarms the methods before the leader meets them a second time. It stays on, since an application that generates classes would grow without end, and a cycle that is asked for always unloads.
Only the collector's own heuristics start one that does not. They could be steered by `SoftMaxHeapSize`, but that also bounds what a cycle may copy. This was not tried.

**The growth stays at 512 MB.** Five clusters ran the full `peak` through a kill side by side, each on 5 cores of an otherwise idle guest, three times. [The script](attempts/five-heaps.patch) has the settings.

| build | cycles in the 30 s | their seconds together | most resident, GB | µs a plan |
| --- | --- | --- | --- | --- |
| 109e6ff6 | 43, 48, 51 | 28, 36, 24 | 11.1, 13.5, 11.3 | 642, 972, 648 |
| with reuse | 43, 42, 49 | 29, 22, 27 | 10.7, 12.2, 11.5 | 636, 812, 613 |
| and a growth of 1,024 MB, with longer rests | 28, 25, 26 | 25, 14, 11 | 15.1, 16.6, 15.5 | 648, 876, 617 |
| and of 256 MB | 66, 73, 80 | 44, 35, 36 | 9.1, 10.6, 9.5 | 648, 834, 627 |
| and no class unloading | 40, 46, 47 | 22, 21, 17 | 10.8, 12.4, 11.1 | 643, 803, 633 |

**That was a badly planned experiment.** Side by side all five were overloaded, even before the kill, with a p99 of 3 to 11 s. So it ranks no latency. Its heads also still had their room from the start.

One full run alone on 6 cores, of a guest whose other cores were overloaded, had a p50 of 61 ms and a p99 of 435. It took 719 µs a plan and 10.1 GB, and two interrupts were late. The new build has had no run alone on a quiet guest.

## What stands in the way

| of | what | measured |
| --- | --- | --- |
| 5 cores | A plan takes 570 to 640 µs of the 649 that there are, so any slowdown of the host is a backlog | The table above |
| 4 cores | The same, against 519. The collector is a small part of it | It took about 3% of a node's samples. The kernel took 27% of a leader's, and no Java method 2% |
| 6 GB | Half the growth saves under 2 GB, for 60% more cycles | The table above. It needs about a third of today's allocation |
