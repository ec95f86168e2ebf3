# An undone write came back in another call's `+=` under a private lock

Find `record4/01`, by a model's test. 0.5.0 has it too.

**How it showed.** Transactions added a million to a till under its private lock, and threw. Other calls added one under that lock. The till was saved with millions.

**Cause.** A call read the transaction's sum, and had not yet reported its store when the undoing came. So the undoing spared it, and it then stored the sum plus one.

**Fix.** A transaction's undoing notes the calls that have a private lock and may have read an undone field (`UndoneReads`). Until such a call has left its lock and saved, each saver first looks whether it has changed
that field. If it has, the object fails over (`LateChanges.encoding`).

**A bug of this fix.** It at first counted for every undoing. `SeededTest` then met a failover after a refused hold, in seed 948. A call that builds on such a hold may save it anyway (`half-a-hold`), so only transactions count now.

**Not chosen.** To fail the call at the undoing would fail every reader that has the lock. To fail it at its store needs the write barrier to stay armed across its calls, and its handlers could still store the value.

**Test.** `UndoneReadsTest`, whose first case failed before. The find's script held in three runs, before the fix was confined to transactions.

**Cost.** That failover fails the other threads in the object. It also comes if the call's change [does not depend on what it had read](locked-bystander-fails.md).
In one run of that script it came once, beside 6 failovers for a failed call's late change. It had come 49 times while calls that had already failed still counted.

**Left,** by the code: a field that only a permit, a stamp or a `Lock` that is kept between calls guards.
