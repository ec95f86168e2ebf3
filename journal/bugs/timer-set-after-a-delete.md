# A timer that was set after a deletion never fired

Find `objects/03`, by a model's test.

**How it showed.** The firing succeeded, and none followed.

**Cause.** The check left the timers out, since a firing changes them itself.

**Fix.** They count if the method has set one. The firing is then undone and tried again.

**Test.** `TaskOutcomesTest.aFiringThatSetsATimerAfterItsDeletionIsTriedAgain`.

**Cost.** None known.

**What failed.** The find proposed to refuse `set` itself. That was not built: an exception from a timer's method still releases, so the deletion would stay, with no timer.
