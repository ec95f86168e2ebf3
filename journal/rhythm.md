# When the loop reads, writes and sleeps

## The problem

A plan of `peak` waits for about 25 batches. On few cores a batch costs 100 to 230 µs before it has done anything: a switch, nine writes and reads, and caches that other processes have emptied.
So batches must be far apart, and each hop must still take little of a gap. A lone caller has the opposite problem: its call took 16 µs of work, and 160 of waking.

## Short of cores

Real runs on a shared machine varied too much to rank policies. So a C model was used beside them: ten processes with real sockets on the real scheduler, 7,700 plans a second of 20 hops,
and a thread in each process for the collector and the log. Medians of four or five runs of 2 s, with p50 and p99 in ms.

| policy | 4 cores, 10 µs a hop | cores used | 6 cores, 22 µs a hop |
| --- | --- | --- | --- |
| gap of 0.7 ms | 19, 33 | 3.66 | |
| 1.4 ms | 24, 37 | 3.19 | |
| 2 ms | 31, 45 | 3.01 | |
| the gap follows the wait for a core (`Pacer`) | 24, 33 | 3.34 | 63, 105 |
| 0.7 ms, and a batch of up to 3 ms reads again before it ends | 16, 37 | 3.59 | |
| the same, 1.4 ms | 19, 31 | 3.26 | |
| the same, 2 ms | 24, 36 | 3.02 | |
| **the same, with `Pacer`** | 17, 30 | 3.33 | 45, 81 |

A message that came during a batch used to wait for the whole next gap. Reading again costs one more `epoll_wait`, and gives a gap of 2 ms the latency that 1.4 had.
So the guess that the gap should be capped near 0.7 ms was wrong: it costs a tenth of the cores, and the p99 is flat from there to 1.4 ms.

No gain in the model: `SCHED_BATCH`, longer or shorter slices, and yielding in place of a gap. With no gap at all the p50 was 42 ms, in one run.

### On the real system

`peak` on a quiet AMD EPYC guest, with switches that changed every 5 s in a running cluster. Each figure is the median of six windows from three runs, before the store's and the call path's
gains. CPU is in µs a plan, without the compiler. The last four rows have commits at least 1.5 ms apart.

| | 8 cores, 7,700 a second: CPU, p50, p99 | 6 cores, 5,000 a second |
| --- | --- | --- |
| `Pacer`, as before | 809, 32, 70 | 934, 34, 73 |
| `Pacer`, reading again | 821, 29, 70 | 934, 32, 69 |
| no gap | 887, 30, 83 | 1,027, 30, 73 |
| 0.3 ms | 864, 25, 69 | 1,051, 27, 81 |
| 0.7 ms | 809, 26, 60 | 984, 26, 69 |
| 1.5 ms | 738, 33, 65 | 845, 30, 75 |

Reading again gains about 2 ms here, which is less than in the model and near the noise. On an Intel guest whose other cores were full it gained no latency, and saved 8 to 16% of the nodes' writes.

**The gap does not decide the p99.** On that Intel guest, 13 of the 14 tenths of a second with most slow plans lay in a node's concurrent collection. Its carrier then spent up to 49 ms of CPU on one batch,
and nearly every plan passes every node. Pauses were not the cause. A carrier that is busy for half the time also queues by itself, so cheaper calls shorten the tail more than any policy here.

| also tried | result |
| --- | --- |
| Writing every 3 ms during a long round (`attempts/writes-in-long-rounds.patch`) | p50 70 against 71 ms, in seven windows each on the full Intel guest |
| Commits two gaps apart, in place of four | a flush took 8.3 ms for 9.1, and the log's threads 12 µs a plan more; no change in p50 |
| A gap of 0.5 ms for clients only, where `Pacer` gives them 1.5 | 11 µs a plan more, and no change in p50 |
| Blaming BBR's pacing for the latency that no gap removes | wrong: its rate on loopback was over 200 Gbit/s. Seventeen hops and two flushes of 4 ms explain it |

A later run switched every 3 s, at 6,500 plans a second on 6 cores of a busy machine. These are medians of six or seven windows, whose p50 ranged from 23 to 64 ms with the neighbours' load.

| | cores, without compilers and collectors | p50, ms | best three p99s |
| --- | --- | --- | --- |
| `Pacer` | 3.97 | 42 | 57, 60, 70 |
| gaps of at most 0.9 ms, and commits three gaps apart | 4.01 | 37 | 55, 56, 59 |
| half the gap | 4.34 | 30 | 47, 52, 59 |
| commits half as far apart | 4.10 | 33 | 59, 61, 82 |
| a fixed gap of 1 ms, and commits 2 ms apart | 4.15 | 31 | 58, 62, 74 |

## Where the rest goes

One profile at 4,800 plans a second on 6 cores of that Intel guest, where a plan cost 1,000 µs and batches were 1.5 ms apart, in µs a plan:

| part | nodes | clients |
| --- | --- | --- |
| writes and reads, in the kernel | 66 | 12 |
| the gap's sleep, and epoll | 31 | 7 |
| framing and links | 32 | 4 |
| writing and reading calls and returns | 22 | 2 |
| heartbeats and vouchers | 11 | 4 |
| reports to trackers, and interrupts | 10 | 1 |
| timers, as a tree; the heap that replaced it was not timed alone | 8 | |
| the benchmark's own driver | | 21 |

No method in the rows of Java code took over 3.3 µs. `Census` took 1, but 15 to 20 under overload, when origins ask all the time and it scans every segment to find the heads.
The three controllers take 0.13 cores at any load, in many small wake-ups of their ticks, Ratis and gRPC.

## The kernel's share

Ten C processes that each wrote to nine others once a millisecond paid 5.3 to 8.5 µs for a write and its read. IPv4 or dual-stack sockets, BBR, CUBIC or Reno, and edge-triggered epoll all lay within that noise.
UDP with `sendmmsg` paid 4.2 to 5.6, which does not repay a congestion control and a record layer of our own. Shared memory would help only on one machine. So only fewer writes are cheaper.

## A lone caller

The loop polls for 0.25 ms once sixteen batches in a row have each come that soon, for one message. `bin/bench-operations calls` on 4 cores, two runs each, p50 in µs:

| | sleeping | polling | polling with `sched_yield` | RMI |
| --- | --- | --- | --- | --- |
| remote call | 177, 236 | **16, 21** | 112, 256 | 62 to 77 |
| from an ordinary thread | 205, 232 | **43, 50** | 62, 212 | |
| remote `synchronized` block | 223, 243 | **30, 32** | 38, 71 | |

The machine was busier during the runs that yielded. The price is a whole core at each end while one caller calls without pause, and only while cores are idle.
To poll after any short wait, as a hypervisor does, would keep every moderately busy node on a large machine awake for good.
