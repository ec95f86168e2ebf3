# What the fixes after 0.5.0 cost

`taskset -c 0-11 bin/weft bench plan --rate 20000 --warmup 15 --seconds 8` ran on an AMD EPYC guest with nothing else, on the two commits in turn.
The windows are shorter than the defaults. No run had a violation.

| commit | CPU seconds for 1,000 plans | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 44057a7c (0.5.0) | 0.467, 0.433, 0.429 | 9.1, 5.7, 5.3 | 89, 17, 16 |
| 2de44b2d | 0.446, 0.444, 0.445 | 6.4, 6.2, 5.9 | 20, 20, 19 |

The guest waited 4.7 s for its host's CPU in the very first run, and under 0.5 s in the others. By the medians, the fixes cost 3% of CPU, 0.4 ms at p50 and 3 ms at p99.

A later series, in the same way:

| commit | CPU seconds for 1,000 plans | p50, ms | p99, ms | the controllers' cores |
| --- | --- | --- | --- | --- |
| 44057a7c (0.5.0) | 0.440, 0.433, 0.436 | 5.5, 5.6, 5.5 | 27, 15, 15 | 0.08, 0.09, 0.09 |
| a41f2681 | 0.431, 0.440, 0.445 | 5.4, 5.6, 6.0 | 17, 18, 18 | 0.11, 0.13, 0.14 |

By the medians that is 1% more CPU, which is within the runs' spread, and 2 ms more at p99. The controllers' rise is probably the reports of saves.

No fix was timed alone. Neither tasks nor loops over collections were timed.

## Near the release

fa73b8d1 and 44057a7c ran in turn, three times each, on 12 cores of an AMD EPYC guest with nothing else. No run had a violation, and none waited a second for its host's CPU.

```
bin/weft bench plan --rate 20000 --warmup 15 --seconds 8
bin/weft bench hot --rate 6000 --warmup 15 --seconds 8
bin/weft bench peak --rate 7700 --kill-node --warmup 20 --seconds 24
```

| load | commit | CPU seconds for 1,000 plans | p50, ms | p99, ms | slowest failure error, s |
| --- | --- | --- | --- | --- | --- |
| `plan` | 44057a7c | 0.436, 0.441, 0.438 | 5.5, 5.6, 5.7 | 28, 19, 16 | |
| | fa73b8d1 | 0.445, 0.441, 0.442 | 6.1, 6.0, 6.0 | 24, 24, 22 | |
| `hot` | 44057a7c | 1.44, 1.43, 1.41 | 3.4, 3.3, 3.2 | 7.8, 10, 6.7 | |
| | fa73b8d1 | 1.44, 1.44, 1.46 | 3.4, 3.4, 3.4 | 8.9, 9.4, 13 | |
| `peak` | 44057a7c | 1.13, 1.10, 1.11 | 9.4, 9.0, 9.0 | 48, 25, 28 | 1.7, 1.5, 2.0 |
| | fa73b8d1 | 1.13, 1.13, 1.13 | 9.8, 9.9, 9.8 | 32, 28, 29 | 1.7, 1.9, 1.8 |

By the medians the fixes cost 1% to 2% of CPU, and 4% to 9% at p50. The medians of p99 rose by 5% to 24%, but lie within 0.5.0's spread.
The rates were fixed, so the highest that holds was not measured. fa73b8d1 still had the [room for opening large objects](bugs/uncounted-memory.md), and lacked the last repairs.
