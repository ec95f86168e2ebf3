# The three loads, beside release 0.4.0

These runs are of the code shortly before 0.5.0.

| Goal | Measured | Release 0.4.0 | Verdict |
| --- | --- | --- | --- |
| `peak` held on 4 cores through a node's kill | on 10 cores in one run of three, and in none on 8 or 12 | in none of three on 10 | **missed** |
| At most 8 GB resident in that run | 11.1 to 11.6 GB, at caa72df1 | 14.3 to 15.2 GB | **missed** |
| `plan` at 3 times Hazelcast's rate | 24,000 to 28,000 a second: 1.8 to 2.2 times | at most 24,000 | **missed** |
| `hot` at 4 times Hazelcast's rate | 7,500 to 10,500: 2.1 to 2.9 times | 7,500 to 9,000 | **missed** |

Runs were made on a 32-vCPU AMD EPYC guest, with JDK 25, 8 nodes, 2,000,000 objects and default settings. The two versions took turns, but ran side by side for `peak`.
**Two or three benchmarks ran at a time**, on separate cores, sharing the disk and the memory bus. [Benchmarking](../docs/benchmarking.md)
defines the load and "held"; bold is held. CPU is in seconds per 1,000 plans, for all processes. There are three more yardsticks:

- The peer, Hazelcast, keeps three copies in memory only.
- [`baseline`](baseline.md) is Weft's first design, which held each lock until its save was acknowledged. Its figures
  were measured earlier, not beside these.
- The roofline is the sum of what a `peak` plan's sockets, wake-ups, commits, parked threads and cache misses must cost, with a guess
  of 35 µs for the rest. It is about 185 µs a plan: a CPU figure of 0.185, or 1.4 cores.

## `peak`

```sh
taskset -c 0-7 bin/weft bench peak --rate 7700 --kill-node     # beside two more on other cores
```

Weft was at a587b66b, but for a few small edits. A kill fails about 19,000 plans, which are started again. Every counter was right. The only violation was 0.4.0's cancel of over 200 ms.

**The host decides much.** This one was of AMD's family 25, and each round's three clusters filled 28 to 32 of its guest's cores. Those together waited 52 s for the host's in round 1, and under 2 s in the others.

| Cores | Version | Round | p50 / p99, ms | Slowest cancel, ms | Slowest failure error, s | Back to full rate, s | CPU | Largest node, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | Weft | 1 | 17 / 471 | 112 | 2.4 | 28 | 1.05 | 1.15 |
| | | 3 | 13 / 55 | 61 | 2.0 | 7.7 | 1.07 | 1.11 |
| | | 4 | 38 / 1,264 | 77 | 2.3 | never | 1.03 | 1.13 |
| 10 | Weft | 1 | 22 / 714 | 116 | 4.3 | 26 | 0.96 | 1.15 |
| | | 2 | **15 / 33** | 104 | 2.1 | 8.4 | 0.99 | 1.12 |
| | | 4 | 16 / 57 | 89 | 2.5 | 8.8 | 0.98 | 1.16 |
| | 0.4.0 | 2 | 24 / 122 | 254 | 1.5 | 12 | 1.08 | 1.89 |
| | | 3 | 26 / 112 | 139 | 3.2 | 17 | 1.07 | 1.92 |
| | | 4 | 23 / 87 | 114 | 1.7 | 8.9 | 1.06 | 1.93 |
| 8 | Weft | 1 | 39 / 114 | 118 | 1.3 | 9.7 | 0.85 | 1.16 |
| | | 2 | 30 / 67 | 64 | 1.5 | 6.3 | 0.90 | 1.14 |
| | | 3 | 31 / 71 | 157 | 1.3 | 8.8 | 0.89 | 1.13 |

On 8 cores the p99 is too high even before the kill. On 10 and 12 it is mostly the time after the kill that misses.
The last run on 12 was slow throughout, for no known reason. It alone had the guest's last core, which [takes the disk's interrupts](surviving-a-kill.md#what-did-not-shorten-the-tail).

With only two clusters at a time, the earlier caa72df1 held on 10 cores in two runs of three, and on 8 in one. All its processes had 11.1 to 11.6 GB resident.
On 6 cores almost the same code had a p99 of 105 to 231 ms and a CPU of 0.69 to 0.70, which is 3.8 times the roofline.
Fewer cores make larger batches, so a plan costs less and waits longer. `baseline` was not measured on `peak`.

## `plan`

```sh
taskset -c 0-11 bin/weft bench plan --rate 24000,28000,32000,38000,44000 --warmup 20 --seconds 8
taskset -c 0-11 bin/peer plan --rate 13000,15000,17000,19000,22000 --warmup 20 --seconds 8
```

Weft was at 50d3f991, and the peer ran straight after it. Windows and warm-ups are **shorter than the defaults**. Cells give p50 / p99 in ms. No rate above those
shown was held, and no run of `plan` or `hot` had a violation.

| | Plans/s | Run 1 | Run 2 | Run 3 | Median CPU |
| --- | --- | --- | --- | --- | --- |
| Weft | 24,000 | **7.3 / 23** | **7.8 / 27** | **7.2 / 24** | 0.38 |
| | 28,000 | **9.3 / 36** | **9.6 / 47** | 9.8 / 60 | 0.33 |
| | 32,000 | 14 / 56 | 14 / 78 | 14 / 55 | 0.30 |
| 0.4.0 | 24,000 | 12 / 66 | **12 / 38** | **11 / 37** | 0.39 |
| | 28,000 | 65 / 3,555 | 26 / 127 | 26 / 257 | 0.36 |
| | 32,000 | 31 / 308 | 48 / 3,697 | 40 / 2,769 | 0.31 |
| Hazelcast | 13,000 | 15 / 277 | **13 / 44** | **13 / 43** | 0.77 |
| | 15,000 | 95 / 485 | 22 / 350 | 19 / 323 | 0.65 |
| | 17,000 | 86 / 123 | 22 / 56 | 29 / 67 | 0.60 |

The ratios are to 13,000, and may flatter Weft: in run 2 the peer nearly held 17,000. `baseline` did not hold 15,000, at a CPU figure of 0.58 to 0.65.

## `hot`

The same commands on cores 12-23, with `hot` and the rates below. `baseline` did not hold 2,000.

| | Plans/s | Run 1 | Run 2 | Run 3 | Median CPU |
| --- | --- | --- | --- | --- | --- |
| Weft | 6,000 | **5.4 / 17** | **5.2 / 15** | **5.0 / 17** | 1.11 |
| | 7,500 | **5.1 / 20** | **5.1 / 18** | **5.0 / 17** | 1.06 |
| | 9,000 | 5.0 / 320 | 4.9 / 444 | 4.8 / 276 | 0.99 |
| | 10,500 | 4.8 / 65 | **4.8 / 29** | **4.7 / 25** | 0.87 |
| | 12,000 | 6.0 / 3,650 | 5.1 / 878 | 5.3 / 1,519 | 0.78 |
| 0.4.0 | 6,000 | **5.6 / 20** | **5.4 / 17** | **5.6 / 21** | 1.35 |
| | 7,500 | **6.2 / 32** | **6.1 / 27** | **6.1 / 29** | 1.17 |
| | 9,000 | 6.2 / 127 | 6.0 / 77 | **5.6 / 24** | 1.02 |
| | 10,500 | 361 / 1,527 | 500 / 1,540 | 42 / 1,050 | 0.97 |
| Hazelcast | 2,400 | **3.9 / 12** | **3.8 / 10** | **3.8 / 10** | 2.89 |
| | 3,000 | **4.4 / 15** | **4.0 / 12** | **3.8 / 11** | 2.53 |
| | 3,600 | **4.9 / 37** | **4.3 / 22** | **4.7 / 28** | 2.30 |
| | 4,200 | 4.9 / 599 | 4.7 / 141 | 4.9 / 834 | 2.05 |

Weft missed 9,000 in every run, though it then held more in two. The cause of that stall is not known.

## `peak` as the manual of 0.6.0 gave it

```sh
taskset -c 0-7 bin/weft bench peak --rate 7700 --kill-node     # beside two more on other cores
```

A kill fails about 19,000 plans, which are started again. Every counter was right. No run had a violation.

**The host decides much.** This one was of AMD's family 25, and each round's three clusters filled 28 to 32 of its guest's cores. Those together waited 52 s for the host's in round 1, and under 2 s in the others.

| Cores | Version | Round | p50 / p99, ms | Slowest cancel, ms | Slowest failure error, s | Back to full rate, s | CPU | Largest node, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | Weft | 1 | 17 / 471 | 112 | 2.4 | 28 | 1.05 | 1.15 |
| | | 3 | 13 / 55 | 61 | 2.0 | 7.7 | 1.07 | 1.11 |
| | | 4 | 38 / 1,264 | 77 | 2.3 | never | 1.03 | 1.13 |
| 10 | Weft | 1 | 22 / 714 | 116 | 4.3 | 26 | 0.96 | 1.15 |
| | | 2 | **15 / 33** | 104 | 2.1 | 8.4 | 0.99 | 1.12 |
| | | 4 | 16 / 57 | 89 | 2.5 | 8.8 | 0.98 | 1.16 |
| 8 | Weft | 1 | 39 / 114 | 118 | 1.3 | 9.7 | 0.85 | 1.16 |
| | | 2 | 30 / 67 | 64 | 1.5 | 6.3 | 0.90 | 1.14 |
| | | 3 | 31 / 71 | 157 | 1.3 | 8.8 | 0.89 | 1.13 |

On 8 cores the p99 is too high even before the kill. On 10 and 12 it is mostly the time after the kill that misses.
The last run on 12 was slow throughout, for no known reason. It alone had the guest's last core, which [takes the disk's interrupts](surviving-a-kill.md#what-did-not-shorten-the-tail).

With only two clusters at a time, slightly earlier code held on 10 cores in two runs of three, and on 8 in one. All its processes had 11.1 to 11.6 GB resident.
On 6 cores almost the same code had a p99 of 105 to 231 ms and a CPU of 0.69 to 0.70, which is 3.8 times the roofline.
Fewer cores make larger batches, so a plan costs less and waits longer.
