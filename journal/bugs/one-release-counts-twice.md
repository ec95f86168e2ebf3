# One release counted twice, so a crash added a permit

A model's test found it (`core5/03`). 0.5.0 has it too.

**How it showed.** A call handed permits to jobs inside `try (var p = new Permit(sem))`, or under a `finally` that releases in both arms of an `if`. After one crash the semaphore had 4 of 3.

**Cause.** `ReleasingFinallys` listed a wrapper's release under two names, and listed each instruction that releases, though only one of them runs. A permit that was handed on claimed the spare entry.

**Fix.** A release is one entry with all the names that its semaphore may have. Instructions that share no path are one release (`ReleaseSites`), and each release must be sure by itself.
That also covers a helper that chooses between two semaphores, and a conditional release beside a sure one.

**Test.** `ReleasingFinallysTest.oneReleaseFreesOnlyOnePermit`, and four more forms that must still free their permits.

**Cost.** More permits may stay taken. A release with a count in one arm, and one without in the other, now serve one acquisition. Arms are paired in the order of the code,
so a conditional release before a sure one, both inside one arm, can hide the sure one.

**Left open.** A later `finally` of the method still counts as a spare release (`finally-of-a-later-permit`), and has a marked test now. Writing the tests showed [flag-after-a-helper](flag-after-a-helper.md).
Releases are joined only within one handler. By the code, a `try` with a `finally` inside another `finally` can still count twice; no test has tried that.
