# A fix made `Entity::getId` unreadable to 0.5.0

A model's test found it (`rolled/01`), before that fix was released.

**How it showed.** During a roll, old nodes refused such a reference. Once one was saved, the way back was refused.

**Cause.** The [fix for locks behind an interface](lock-behind-an-interface.md) gave a bridge to every reference whose method has a substitute's signature, here that of `Thread.getId`. A value names its bridge.

**Fix.** Only a reference that may be to a lock's or a semaphore's method gets one.

**Left.** 0.5.0 cannot read those. The changelog says so. Writing a reference by its real target would close that.

**Test.** `CallingBack.aReferenceThatOnlySharesASubstitutesNameGetsNoBridge`.
