# `Weft.start` stalled on an idle cluster, because other threads queued for monitors

Find `audit/01`, by a model's test.

**How it showed.** With 400 starts a second, and four threads to each monitor behind a holder that slept for 3 s, a start took 7 s.

**Cause.** Every wait of over 50 ms for a monitor was reported as overload, though fewer starts do not shorten a wait behind a sleeper.

**First fix.** A wait counts only for as long as the queue has moved with no gap of 200 ms, and for at most 5 ms for each thread still in it. A hot object that has fallen behind has both.

**What that left** was named `lock-queues-hold-starts`. Under the audit's load, a start waited up to 12.6 s after a kill, on idle cores. A build with log lines showed monitors with
queues of 10 to 500 that moved, and a limit of no starts.

**Fix.** The reports are gone. [A window](../admission.md#a-window-of-threads-in-flight) counts threads, and at most 16 of any one queue.

**Tests.** `ParkedThreadsTest` and `OverloadTest`.
