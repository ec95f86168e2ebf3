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

No fix was timed alone, and neither `peak`, `hot`, callbacks nor tasks were timed.
