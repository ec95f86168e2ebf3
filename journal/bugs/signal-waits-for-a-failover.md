# A cancel or a deadline waited for a failover

A model's test found it (`record/03`).

**How it showed.** A call to a dead node's object, inside `within(100 ms)`, timed out after 1.8 s.

**Cause.** Only the owner asked whether a signal ends an entry, and there was none until the dead node's lease was over.

**Fix.** The caller asks too while the shard is out of service, for a block, `tryLock` or a `synchronized` method (`Calls.checkSignals`). It throws what the owner would have.

**Cost.** None on a call that finds its owner.

**Left.** A call that takes no monitor still waits, and so the find's script still fails. No signal ends such a call on its owner either. [Throwing there](../interrupts.md#ending-a-wait-for-a-failover) was tried, and broke programs that follow the manual.

**Tests.** The first three of `SignalInFailoverTest`.
