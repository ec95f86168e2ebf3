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
