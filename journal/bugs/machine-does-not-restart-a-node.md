# `weft machine` did not restart a node whose child lived on

Find `operator/10`. A model's test found it.

**How it showed.** A node that had started a program with `inheritIO()` was killed, and came back only when that program ended.

**Cause.** `Supervisor` read the node's output to its end before it waited for the process.

**Fix.** A thread of its own copies the output.

**Test.** `SupervisorTest.aDeadProcessIsStartedAgainWhileAProgramOfItsOwnHasItsOutput`.

**Cost.** One thread for each supervised process. No speed was measured.
