# A failed thread lost the item that it had just taken from a pool (core4/14)

A model's test found it.

- **How it showed.** `c = POOL.take(); try { ... } finally { POOL.add(c); }` left a healthy node's pool one item short after another node's crash.
- **Cause.** The poll after each blocking call threw a dead thread's error, also after a `take` that had returned, and so before the `try`.
- **Fix.** The poll after a blocking queue's call holds the thread back as before, but does not throw. That goes for `put` and `offer` too, since a bounded queue can
  serve as a semaphore. The next poll throws, and a step that may reach the outside still checks the lease first. A thread that dies while it waits is still interrupted.
- **Test.** `Watching.stopsADeadThreadOnlyInsideTheTryThatFollowsAQueue`, seen failing. The find's script holds.
- **Cost.** A dead thread runs on to its next poll, as it does after `lock()`.
- **Not changed.** A loop or a wait between the `take` and the `try` can still throw, and skipped handlers give nothing back.
