# A sound disk was called failed

**Seen** once, in `ResizeTest`: a drain was refused because the cluster "expects back" a node that had never left. No log had a word about it. It was never released.

**Cause.** With log format 4, `Store.appended` passes fresh records on, and their sender tells `ConditionWatch`, which asked `appended`. So a batch that wrote many shards entered the watch
once for each, before any of them had noted that a look was due. Each began its own chain of looks. Ten looks at one instant then counted as ten seconds with no commit.

**Wrong guesses.** The new condition `MEETING`, a real stall of the disk, and a lost wake-up of the log's thread.

**Fix.** The watch asks `Store.awaitsDisk`, which passes nothing on.

**Test.** `ConditionWatchTest` failed without it. The runs on 400 nodes at 1b834e11, and the first timings of the new write path, had this bug.
