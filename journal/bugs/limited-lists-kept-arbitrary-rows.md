# Lists with a limit kept arbitrary rows (fixed)

**How it showed.** With 2,000 threads, the oldest was not among the "oldest" 50.

**Cause.** A member took the first threads of a hash table, which had once been in order of arrival. The other lists had the same kind of fault:
members cut tied locks in one order and the tool merged them in another, and hot objects were cut to ten before `--object` filtered them.
The status cut its reasons and its nodes' names at ten without saying so.

**Fix.** A member filters first, and then keeps a bounded heap in the order that the tool merges in. Keeping the table sorted would have cost every start.
Ages count from the question's arrival, since a long scan made its member's threads seem older. A filter by state used to fetch the name of
every thread in the cluster. Now each origin gets the numbers of its matching threads, and returns only the oldest.

**Left as it is.** A node keeps 20 slow calls a minute, so that list is exact only to its 20th row. Cutting it there would hide calls that are known.

**Tests.** `InspectionTest.aLimitKeepsTheOldestThreadsAndTheFirstLocks` and `aBusyObjectIsFoundByNameAmongBusierOnes`.
