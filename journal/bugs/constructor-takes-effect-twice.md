# A constructor took effect twice

Find `threads/11`, by a model's test.

**How it showed.** A truck's constructor called `fleet.add(this)`, which numbered the truck and listed it. The first user was killed. The fleet's release stayed without
the truck's release before it, and the next use numbered and listed the truck again.

**Cause.** Nothing of an object was saved until its constructor had returned, not even a release by a call from outside.

**Fix.** A call from outside that may have written to an object under construction saves it as it stands. The object then exists, and is not constructed again.
If the constructor throws, the object is deleted, as in one process there would be none.

**Test.** `MakingTest.aConstructorDoesNotRunAgainOnceAnotherObjectHasWrittenToItsObject`.

**Cost.** After a failure such an object lacks what the rest of its constructor would have done, as in plain Java when a constructor gives `this` away and then fails.

**What cannot hold.** A constructor may release another object, tell the outside so, and then lose its node. That write is acknowledged, and must stay. The
constructor cannot go on, so it either runs again or never ends. With no write to the new object to keep, it runs again: an object whose final fields were never
set would be a wrong answer for good. Running the constructor on a thread of its own would help only against the caller's failure, and would end re-entry.
`MakingTest.aConstructorWhoseThreadFailsRunsAgainAndRepeatsItsCalls` pins the repeat, which is now a limit; see [failed calls](../failed-calls.md#what-stays-a-limit).
