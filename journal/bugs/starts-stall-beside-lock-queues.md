# `Weft.start` stalled on an idle cluster, because other threads queued for monitors

Find `audit/01`, by a model's test.

**How it showed.** With 400 starts a second, and four threads to each monitor behind a holder that slept for 3 s, a start took 7 s.

**Cause.** Every wait of over 50 ms for a monitor was reported as overload, though fewer starts do not shorten a wait behind a sleeper.

**Fix.** A wait counts only for as long as the queue has moved with no gap of 200 ms, and for at most 5 ms for each thread still in it. A hot object that has fallen behind has both.

**Tests.** `ParkedThreadsTest.aWaitBehindASleepingHolderIsNotReportedAsOverload`, and `aLongQueueThatMovesIs` for the protection that must stay.

**Cost.** 16 bytes for each object in the heap. A queue whose holds take over 200 ms each holds back no start before the limit of 200,000 threads.

**Still open.** The find's other half stays: under the audit's load, a start waited up to 12.6 s after a kill, on idle cores. A build with log lines, on busy cores, showed monitors with
queues of 10 to 500 that moved, and a limit of no starts. That is the protection above. A start does not say which objects it will use, so it cannot spare those that need none of them.
I tried no fix. `AdmissionTest.aMonitorThatHasFallenBehindHoldsBackNoStartThatNeedsAnother` shows the rule, and is expected to fail.
