# Updates that grew nothing ended nodes, and the cluster could not start again

A model's test found it (`pressure/01`).

**How it showed.** At 85% of the budget, scattered changes to arrays of 500 KB ran two nodes out of heap. So did reading their logs.

**Cause.** A value that arrives whole lies in one array. An edit shared the untouched pieces, and one of those kept all the old array alive. The budget counted only the length.
A value could also keep an array of twice its length after a full copy, and of four times after it had shrunk.

**Fix.** `Rope` now keeps what the budget counts. It shares only pieces that have an array to themselves, and takes over no array that is more than a sixty-fourth too long.
Counting the waste instead would have filled the budget with no way to refuse, since these writes grow nothing.

**Cost.** The first edit after a whole value copies that value once.

**Test.** `TableTest.aLargeValueKeepsNoMoreAliveThanTheBudgetCounts`.
