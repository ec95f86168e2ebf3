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
