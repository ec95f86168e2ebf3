# The baseline

The tag `baseline` is ac29bc28455c506cbf652065694c3944e2d9c745. It holds each lock until its save is acknowledged.
Later versions are [measured against it](../docs/performance.md).

Each row is one run, on 12 cores of an otherwise idle 32-vCPU AMD EPYC guest. No rate was held.

| profile | plans/s asked | window | p50, ms | p99, ms | CPU-s per 1,000 | |
| --- | --- | --- | --- | --- | --- | --- |
| `plan` | 15,000 | 5 s | 10.96 | 58.75 | 0.583 | |
| `plan` | 25,000 | 5 s | | 51.39 | 0.379 | p99.9 was 591 ms |
| `plan` | 15,000 | 8 s | 14.20 | 2,927 | 0.647 | after 25 s of warm-up; 14,057 plans/s ended |
| `plan` | 20,000 | 8 s | 2,658 | 14,746 | 0.853 | next on the same cluster; 10,960 plans/s ended |
| `hot` | 2,000 | 5 s | 7.12 | 449 | 2.72 | it saturated near 3,200 |

The two sets of `plan` runs were on different guests, and differ widely; we did not find out why. The highest rates that
`baseline` holds, with the default warm-up, were not measured, nor was `peak` in this setting.
