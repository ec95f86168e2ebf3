# The three loads on 0.7.0

[The manual](../docs/performance.md) has the method and this release's runs. Its first three runs on 6 cores, and runs 1 to 3 of `plan` and `hot`, are of 62e2ca6c.
The last two on 6 cores are of d58d52ef, and the rest of 1f1fc808. The earlier runs of `plan` and `hot` are [beside 0.4.0](against-0.4.0.md).

## Against an earlier build

**Question.** Did [glances](glances.md) or [the reuse of objects](allocation.md) make anything worse? 109e6ff6 has neither, and ran in turn with 62e2ca6c. Bold is held.

| | 109e6ff6 | 62e2ca6c |
| --- | --- | --- |
| the guest's cores waited in each round, s | 31, 45, 37 | 0.9, 58, 245 |
| `peak` through a kill on 6 cores: p99, ms | 56, **49**, **47** | 76, 91, 102 |
| its slowest cancel, ms | 157, 164, 126 | 204, 200.3, 174 |
| its µs a plan | 620, 642, 648 | 658, 707, 666 |
| the cores of its nodes; of its controllers | 4.04, 4.14, 4.17; 0.12, 0.13, 0.14 | 4.25, 4.53, 4.29; 0.14, 0.15, 0.14 |
| `plan` at 28,000: p99, ms | 64, 55, 63 | **37**, 133, 1,786 |
| plans ended a second, of 32,000 | 30,200, 32,100, 31,900 | 32,000, 30,700, 29,400 |
| of 40,000 | 34,300, 38,400, 33,900 | 35,100, 21,600, 23,500 |
| `hot` at 7,500: p99, ms | **27**, **17**, **16** | **13**, **26**, 13,484 |
| at 10,500 | 12,001, **26**, 96 | **37**, 298, 3,842 |

In its one unstarved round the new build was no worse in `plan` and `hot`, and ended all of 32,000, which the first glances had not. But `peak` was worse in every round.

**Wrong guess: that one of those two changes was the cause.** d58d52ef ran `peak` in turn with itself less 2be4aeb7, dd6cce8c, dd6982cd and 14ea5fc7. There were only two rounds, and the cores waited under 0.5 s in each run.

| | without glances and reuse | with them |
| --- | --- | --- |
| p50, ms | 33, 30 | 20, 25 |
| p99, ms | 123, 95 | 47, 78 |
| slowest cancel, ms | 139, 165 | 210, 148 |
| µs a plan | 672, 700 | 641, 663 |

So both stay. **Whether another change made `peak` worse, or the host did, is not known.** About thirty other commits changed the runtime in between.
It may be the host: the controllers' CPU rose with the nodes', and one build's p99 ranged from 35 to 114 ms on 7 cores.
But six of the later builds' seven runs on 6 cores were slower than any of 109e6ff6.

One doubt about the two changes is left. On 6 cores, three of the five runs with them had a late interrupt, and none of the five without.

## `peak` on earlier builds

```sh
taskset -c 0-7 bin/weft bench peak --rate 7700 --kill-node
```

These ran alone on their guest, in turn with 0.6.0; the build was cdf0d3b2. Every counter was right, and no run had a violation. Failed plans are started again.

**The host decides much.** It starved round 1, in which the guest's cores waited 22 s for the host's, and 50 s under 0.6.0. In the other rounds they waited 0.3 s, and under 0.6.0 4.5 and 1.3 s.

| Version | Round | p50 / p99, ms | Slowest cancel, ms | Slowest failure error, s | Back to full rate, s | Failed plans | CPU | Resident, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cdf0d3b2 | 1 | 57 / 303 | 178 | 0.8 | 2.8 | 7,060 | 0.85 | 9.4 |
| | 2 | **14 / 27** | 69 | 0.5 | 1.2 | 6,892 | 0.78 | 9.0 |
| | 3 | **15 / 29** | 109 | 0.6 | 1.2 | 6,858 | 0.81 | 8.9 |
| 0.6.0 | 1 | 266 / 1,244 | 141 | 1.2 | never | 19,412 | 0.91 | 10.2 |
| | 2 | **19 / 42** | 63 | 1.1 | 2.9 | 18,930 | 0.80 | 9.4 |
| | 3 | 24 / 64 | 77 | 1.2 | 5.2 | 19,310 | 0.86 | 9.6 |

The nodes' logs took 8.3 to 8.6 GB of disk, against 5.4 to 6.2.
Beside other clusters on one guest, 8 cores have also missed; see [the work on the core](core.md).

Fewer cores make larger batches, so a plan costs less and waits longer. These ran three times each with `--seconds 30`, alone on their guest. The first two rows ran in turn. The cores waited at most 4.3 s for the host's, and no run had a violation.

| Build | Cores | p50, ms | p99 | Back to full rate, s | CPU | Resident, GB |
| --- | --- | --- | --- | --- | --- | --- |
| 65dcc191 | 6 | 26, **20**, **19** | 63, **45**, **44** | 4.2, 3.2, 2.0 | 0.67, 0.65, 0.64 | 9.3 to 9.7 |
| 0.6.0 | 6 | 222, 73, 31 | 2,189, 1,575, 73 | 20, 20, 5.9 | 0.74, 0.74, 0.68 | 9.4 to 9.9 |
| 101b203e | 5 | 32, 24, 25 | 89, 61, 58 | 4.5, 7.5, 5.5 | 0.58, 0.58, 0.57 | 9.3 to 9.6 |

Most of the slowest plans meet a collection. [The budget of a plan](cost.md#where-the-time-goes-with-bound-leaders) says where the time goes, and what stands in the way of fewer cores.
