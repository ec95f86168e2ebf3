# A shorter path for every call

**Problem.** A `peak` plan took 950 µs of CPU, against a limit of 150 to 205. A visit that writes 16 bytes ran 65,000 instructions through 336 methods, and no layer had more than a fifth.
Three rounds of tuning had hardly moved that. So layers are replaced one by one, and each is judged by its count of instructions.

## Counting

`bin/steps` single-steps one node of a live cluster. The guests have no hardware counters, and timings on a shared host vary by more than most steps gain.

| way to step | µs a step, on an AMD EPYC guest |
| --- | --- |
| `ptrace` | about 50 |
| the thread's own handler of `SIGTRAP`; chosen | 16 |

Each step leaves the guest, so three million take most of a minute. That gives some tens of visits. A method that was inlined counts as its caller.

## The counts

Instructions in a visit that loads its object and writes 16 bytes, as means of three visits before and ten now. A row that is not bold, down to the store's write, is a part of the bold one above it.
The store's and the sets' own gains are in [the write path](write-path.md).

| | f70612c7 | now | budget | what changed |
| --- | --- | --- | --- | --- |
| **entering, with the load** | 7,980 | 4,320 | | loading ahead: one step and no maker |
| reading the state | 2,290 | 770 | | generated code |
| **entering the block** | 3,660 | 3,030 | | a plain object's hooks return at once |
| **the release, without the store's write** | 10,300 | 6,440 | 1,000 | the lone release: one step and no saver |
| encoding | 2,280 | 950 | | generated code, into the state's own array |
| finding the changed bytes | 1,650 | 1,070 | | the write path's edits |
| **the store's write, with the sets** | 16,800 | 6,200 | 2,000 | |
| reading the arguments | 2,800 | 1,220 | | generated code |
| writing them | 2,090 | 830 | | generated code |
| writing a head; a travelling one took 2,890 | 1,490 | 1,500 | 1,500 for all four | a fixed part |
| reading its chain and baggage; a travelling one took 1,800 | 560 | 940 | | a fixed part |

**The budgets were missed by far.** The whole visit went from 67,600 to 51,200, and it now also leaves its object, which took a return of 16,000 more. Its call arrives in 6,100.

### Time

`bench peak --rate 7700 --kill-node --seconds 30` ran three times for each commit, in turn, on an idle 32-vCPU AMD EPYC guest. CPU is in µs a plan. The pacer fills whatever cores there are, so it falls with them.

| code | clusters side by side | cores | held | p50, ms | p99, ms | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| f70612c7 | 3 | 12 | 2 of 3 | 13 to 16 | 43, 43, 52 | 1,150 |
| | | 10 | none | 18 to 23 | 408, 51, 641 | 1,030 to 1,060 |
| | | 8 | none | 29 to 40 | 122, 77, 116 | 870 to 905 |
| with these steps, as at 2585a2f2 | 4 | 8 | none | 34 to 37 | 101, 143, 161 | 870 to 880 |
| | | 8, with `-Xmx1536m` | none | 33 to 39 | 84, 155, 165 | 870 to 880 |
| | | 7 | none | 37 to 51 | 142, 177, 194 | 790 to 800 |
| | | 6 | none | 45 to 51 | 154, 157, 130 | 720 |

One run on 6 cores had five violations, with a slowest interrupt of 245 ms, and two runs of f70612c7 had one each. The small heap took 6.3 GB for 9.2.

**This shows no gain, and is worse than an earlier series.** There 1b834e11, which lacks these steps, held 8 cores three times with a p99 of 39 to 42, and had 80 to 92 on 6. That series had three clusters on 20 cores, where this had four on 29, with one disk and one memory bus.
Whether that or a change between the two commits is the cause **is not known**. One run of these steps on 6 cores, without the later changes to fencing and lines, had a p50 of 30, a p99 of 67 and 631 µs.
Time one cluster alone at both commits before anything else.

## What was built

| step | how | why so |
| --- | --- | --- |
| Loading ahead | A thread reads a small state before it enters. Its step takes the body if the object still has that state and no other body | A maker cost a second step and two more holds of the lock. A load under the lock would have had to rule out every class initialiser |
| The lone release | The holder encodes a draft with nobody stopped, and writes it if no other thread has been in the object since (`LoneRelease`) | It needs no proof, so it serves every class that the direct codec takes. Encoding under the lock would have needed a list of harmless types |
| Flat codecs | Straight code for a class of numbers, scalars and arrays, with its description as constants. It is made at the 200th use | See below |
| Plain objects | One predicate, `Frame.onlyReads`, makes a reader's marks count for nothing | See below |
| Flat heads | A fixed part for the call, its baggage and its journey. Rare parts are behind one test | It adds about 70 bytes to a hop |

**A cell is not the object.** The design was to compare fields with a cell, and emit the words that differ. Generated code now encodes a flat state in 510 instructions, and one pass finds the edits.
A direct comparison would save about 400 more, and would be a second description of the format. So each stored state is what the codec writes by construction, and `RandomClassesTest` holds the generated code to the general walk.

**Plain objects got a predicate, not an interface.** Two implementations of the hooks of `UnlockedWrites` were to be chosen for each object. But thirty other places read a frame's marks: deaths, undoing, a waiting saver.
Each would have taken an unwatched reader for a writer, and could have saved half a hold. With the predicate they all see a call that has only read numbers. The marks are still made, so they count at once if the object stops being plain.

### Lists and maps

[These stops](attempts/stops-with-collections.patch) have a list of up to 16 longs and a map of four strings. Reading such a state went from 11,400 to 9,000, and writing it from 9,300 to 7,200. The visit went from 81,900, with a return of 36,700 to follow, to 70,000 with none.
So the codec is a fifth cheaper, and **not twice as cheap**. Collections are filled with no graph node, a short string is found by its bytes, and boxed numbers go in one loop. That loop and a quicker comparison of strings were worth 1,800 of the reading.

Every release still encodes the whole state, and every cold call reads it. In a plain object the marks are exact, so the bytes of an unmarked field could be copied from the last state.
That needs each field's range in the state, and a rule for when numbers of objects and types shift. It was not built.

## Wrong guesses

- **One table-driven codec was to be as quick as generated code,** and smaller. It was built first: 1,870 to read a state, 2,380 to write it and 2,460 to read the arguments, against 2,290, 2,280 and 2,800 before.
  Under a crowded node's options a small method costs about 90 instructions, where 30 were guessed. It is a real call, each reference has a barrier, and no check is hoisted or left out. Only code with no calls is cheap.
- **The JDK's quick copies were to be quick.** With the trap limits at zero the compiler does not use its own forms of `Arrays.copyOf` and `allocateInstance`. A blank object took 440 instructions, and a ranged `Arrays.mismatch` about 200.
- **A loop over words was to find the changed bytes sooner** than `Arrays.mismatch`. It took 1,070 for 1,120, and was taken back.
- **Fewer instructions were to be as much less time.** In a profile on 6 cores the nodes' carriers still took 380 µs a plan outside the kernel, and no Java method had over 10. The longest were those that first touch a cell, a table or new memory.

## The model holds through a kill

[The model](attempts/flat-core-model.patch) of a flat core has ten JVMs, with the work that safety needs written by hand. It now interrupts a tenth of the plans, and its quotes wait 3.9 s.
A node ends a third of the way in. The others take its keys, free the slots of the dead plans, and send its 157 MB of copies. The driver starts those plans again within 3 s.
It ran at 7,700 plans a second on **4 cores**, beside a process that took 0.35 of them for the controllers. The machine's other cores were busy. Times leave out the 10 s after the kill.

| gap, ms | p50 | p99 | p99.9 | slowest interrupt | plans that failed | µs a plan, nodes and clients |
| --- | --- | --- | --- | --- | --- | --- |
| 1.6 | 23 | 33 | 43 | 13 | 21,636 | 144 |
| 2 | 28 | 39 | 43 | 13 | 21,642 | 130 |
| 1.6 | 22.5 | 31.5 | 35.5 | 12 | 21,999 | 128 |

So the design stands. The model still has no rescue of records, compaction, resending or clients' threads, and none of its frames travel.

## Heads without segments

The object's side of this step is in [attempts](brief-visits.md), and the result in [the manual](../docs/internals/brief-visits.md#the-head).
Instructions by `bin/steps`, as rounded medians of 1 to 85 pieces, in one run before and two now. A plan has about 8.2 calls and 2.9 returns.

| piece | in a plan | cb01eca6 | b8b37ac7 | budget |
| --- | --- | --- | --- | --- |
| a call arrives | 8.2 | 5,400 | 5,400 | |
| a facility's visit, kept as an attempt | 4.7 | 53,100 | 27,500 | 15,000 with its arrival |
| a facility's visit that calls back: the lost attempt, and the ordinary call | 0.6 | | 23,000 and 40,300 | |
| the base, up to its call | 1 | 26,900 | 26,000 | |
| the callback | 0.6 | 22,900 | 20,800 | |
| a quote's answer | 1 | 31,800 | 20,400 | |
| the waiter goes on, and finishes the tails | 1 | 61,400 | 50,300 | |
| a return arrives | 2.9 | 4,100 | 3,800 | |
| the base goes on; its reply leaves after the save | 1 | | 25,700 and 4,500 | |
| distinct code that 20 heads in a row touch, in KB | | 480 to 510 | 410 to 710 | 100 |

**The budget was missed by more than twice, and a batch touches as much code as before.** About 14,000 of a kept visit's 33,000 are on the thread's side.

| change | gains by itself |
| --- | --- |
| A head passes with no segment | It cannot be told apart from the attempt's gain, since an attempt needs a thread that has none |
| Tails are appended, end in a fixed part, and carry their objects' hashes | Adding one went from 1,580 to 740. Finishing one went from 4,900 to about 3,400, with the next row but one |
| A call has its object's hash, and its passed members are flat | About 350 a call, and 280 to write the members. The questions whether to attempt, and the lobby, took as much back |
| The times of a method are one array | Timing a call went from 1,200 to 740 |
| A head waits for its saves unlisted, and passes under a deadline | Not measured. Without the first, most visits to a hot key on a slow node fell back to a segment |

### Time

**No gain in CPU shows.** `bench peak --nodes 4 --rate 4500 --objects 200000 --warmup 40 --seconds 15` ran twice for each row, in turn, on 3 cores of a busy AMD EPYC guest. No run held the rate.

| code | CPU, µs a plan | p50, ms | late interrupts while warming up |
| --- | --- | --- | --- |
| cb01eca6 | 540, 510 | 47, 28 | 3, 3 |
| b8b37ac7, with `weft.attachThreads=always` | 555, 512 | 54, 31 | 6, 4 |
| b8b37ac7 | 565, 518 | 55, 32 | 0, 0 |

The fall from the first round to the second is the machine's. Attempts have not paid for the lines that they add.

The same commit then ran `bench peak --rate 7700 --kill-node --objects 600000 --seconds 30` once each way, on 6 cores of that guest at a calmer time. Both were in time, but for their warm-ups.

| `weft.attachThreads` | CPU | p50, p99, ms | slowest interrupt in the window, ms | late interrupts while warming up |
| --- | --- | --- | --- | --- |
| `always` | 627 | 18, 32 | 146 | 1 |
| `never` | 626 | 19, 37 | 131 | 8 |

So what has brought 6 cores within reach is not the attempts. Whether they make more interrupts late from cold **is not settled**: they had fewer on 3 cores, and more here and in the starved rounds below.

An earlier such run had a p99 of 46 ms at 627 µs, and missed only by two interrupts of 206 and 212 ms. Another, with tracing and on a busier machine, had 77 ms, and 17 late interrupts while warming up.
Three clusters side by side on an idle guest had 184 and 527 ms on 6 cores, at 691 µs. Five more such rounds were starved by their host, and there too `always` did as many plans as `never`.

### The options

| way | why, or why not |
| --- | --- |
| Run the call within the hold that delivers it | No head would ever be unlisted. But application code would run under the lock; see [attempts](brief-visits.md#the-options) |
| Make the segment at once, and attempt only the object's part | No protocol would change. By the tree it keeps about 7,000 a hop |
| **An unlisted head is a message that is still on its way; chosen** | Delay is always allowed, so only order must be kept: whatever looks the thread up lists it first. No protocol knows of such heads, but for the time limits |
| List every head at the next tick | With a queue of over 100 ms all heads would get segments, and overload would feed itself. So they have 400 ms, and a busy member tells their origins without listing them |
| Keep the message as bytes, and patch it to send it on | It would save an estimated 1,300 a hop, and be a second description of a call |
| [Broadcast interrupts at once after a node is lost](attempts/broadcast-after-a-loss.patch) | In the first 0.5 s after a kill on 6 cores, survivors' batches took 25 to 90 ms, and some interrupts over 200. It spares them 30 ms and a hop. The runs that were to show that were starved by their host, so it is not in |

### Why trimming is over

One trace was disassembled. A crowded node makes a real call every 70 instructions, and loads a reference in 7: to expand it, to test the collector's state, and to test for null.
Stack slots and prologues are 15% of all, and the shifts of compressed references 5%. No class on the thread's side has over 7 µs a plan in a profile, and its longest methods wait for a table's line.
A node allocates 54 KB a plan, of which no site has over 3, and makes four virtual threads.

- **Wrong guess: that five visits in six would be attempts at once.** Counters showed 3.7 of 5.5. Another 0.75 met a waiting frame in a hot object, which attempts have since learnt to pass, and 0.7 are lost at the callback.
- **Wrong guess: that 400 seeds had tested the unlisted heads.** The simulation made no attempts then. With them and the switch at `random`, 1,500 seeds and 14 scenarios had one late error, of a head that had a segment all along and queued for saves.

The frames that call on or wait [came next](resting-frames.md).

The clients were not changed. Their carriers take 57 to 70 µs a plan: 12 to 18 in the kernel, about 9 to thaw stacks that the collector has seen, and 4 for the traces of interrupted plans.

## One cluster alone on 8 cores

The two series that ran side by side disagreed on whether 8 cores hold. So cdf0d3b2 ran alone on its guest, in turn with f70612c7; `docs/performance.md` has the rows.
It held in two runs of three, with a p99 of 27 and 29 ms, and f70612c7 in one. The host starved the first round of both. So the disagreement was probably contention.

CPU a plan fell by only 2 to 6%, though a visit has far fewer instructions. Most of the gain in latency is probably from frames that travel. The logs take 40 to 50% more disk.
