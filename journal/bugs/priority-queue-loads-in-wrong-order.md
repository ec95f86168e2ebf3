# A priority queue, or ties in a sorted set, loaded in another order

Finds `field/01` and `leads/11`. A model's test found them.

**How it showed.** A queue whose comparator read a map of the same state polled the least urgent job first. A set whose comparator never answers 0 reversed its ties at each load.

**Cause.** The elements were added again with the comparator, in the first case before the map had its entries.

**Fix.** They are put back in their saved order. It is checked only once the graph is finished, and a pair counts as misplaced only if the comparator says so both ways round.

**Test.** `LoadingTest.aComparatorMayReadAMapThatIsLoadedAfterItsQueue`, `tiesKeepTheirOrder`.

**Cost.** None known. A load makes fewer comparisons.
