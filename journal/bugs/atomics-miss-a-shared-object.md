# The atomics' rarer comparisons never matched a shared object

**Find:** `atomics-miss-a-shared-object`, by a model's test.

**How it showed.** `attemptMark` and the weak forms always failed. `compareAndExchangeRelease` seemed to succeed, since its result was `==` to the expected object, and stored nothing.

**Cause.** They compare instances, and a shared object has many handles. Only the common forms had substitutes.

**Fix.** All have one (`AtomicSubstitutes`). The final forms that only promise less are taken from the JDK's classes, and go to the strongest.

**Tests.** `Roundabouts.anExchangeOfASharedObject` and `theAtomicsOtherComparisons`. `SubstitutionsTest` holds the substitutes against each public method of the five classes.

**Cost.** An acquiring, releasing or plain comparison of a reference is a volatile one.
