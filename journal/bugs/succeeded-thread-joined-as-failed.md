# A thread that had succeeded was joined as failed

Find `core/10`. A model's test found it.

**How it showed.** Its origin was paused, evicted, and joined again.

**Cause.** The outcomes belonged to one incarnation, and joiners answered from the view.

**Fix.** The next incarnation takes them over. A joiner asks the first member that has joined under the same name since.

**Test.** `DeadHoldersTest.aThreadThatHadSucceededIsJoinedAfterItsOriginHasJoinedAgain`.

**Cost.** The memory for those outcomes.

**Left.** Until the process is back, a join must give its error within 5 s, and says "failed or is forgotten". So it does if another client of the same name joined first, or after 256 more evictions.
