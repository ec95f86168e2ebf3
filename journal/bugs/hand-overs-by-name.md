# A task from `submitWithTimeout` had no tie to its hold

Find `design/15`, by a model's test.

**How it showed.** It outlived the undone hold, and overwrote the next holder's write.

**Cause.** `HandOvers` listed methods by name.

**Fix.** Any method of an executor or a thread that takes a task hands it over, but for a few that are known not to.

**Test.** `HandOversTest` weaves a call of each such method of the JDK.

**Cost.** None known.
