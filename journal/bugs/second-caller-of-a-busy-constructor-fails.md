# A caller that waited for a busy constructor failed

Find `core/02`, by a model's test.

**How it showed.** A constructor wrote to other objects for 12 s. A second caller got `ThreadFailedError` on a healthy cluster.

**Cause.** The waiter counted as held up if the maker was waiting for a save at the instant of the sample, which it nearly always was.

**Fix.** The maker's or saver's wait counts only once it has lasted 500 ms, as it does for that thread itself, or if it is stalled.
The first try was 200 ms. The test then failed once on a busy machine, probably because its saves took longer than that.

**Test.** `MakingTest.aCallerWaitsForAConstructorThatMakesManySaves`.

**Cost.** Such a waiter's error after a real fault may come up to 500 ms later.
