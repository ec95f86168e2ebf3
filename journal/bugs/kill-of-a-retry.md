# `weft kill` of a retry said that a stuck attempt's locks were free

A model's test found it.

**How it showed.** The attempt read from a pipe inside a monitor. The command exited with 0.

**Cause.** It waited only for the thread with that ID, which holds nothing and just starts the attempts.

**Fix.** It also waits for each attempt that the origin still has, and reports a stuck one. It finds them by their names, since the thread knows only its latest, and an earlier one may be the one that is stuck.

**Cost.** One more question to the origin in each poll.

**Test.** `KillOfARetryTest`.
