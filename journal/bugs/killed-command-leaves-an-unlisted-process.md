# A killed command left a process that no other knew of

Find `tools5/04`. A model's test found it.

**How it showed.** A roll was killed 5 ms after it had started a process. `cluster status` called that process dead, `cluster start` failed, and `cluster down` left it running.

**Cause.** The process ran before its pid was in `local.json`. `up`, `start` and `add` had the same gap, also if that write failed.

**Fix.** `HeldProcess` starts it behind a shell that waits for a line on a pipe. The line comes after the write. If the pipe closes first, the shell ends.

**Test.** `UnlistedProcessTest`, which lets the write fail.

**Cost.** One more start of `bash` for each process of a local cluster. No speed was measured.
