# A part's transient field was dropped though it was data, or filled the heap though it was a cache

Finds `core5/02`, `core5/03`, `connect5/01` and `connect5/03`, by models' tests. What is left is named `transients-in-a-full-heap`.

**How it showed.** With no fault, `if (truck != null) return false; truck = taker;` in a part gave one gate to every caller, and a token that a part's constructor had stored was null at the
next call. And a node of 256 MB ran out of memory after 7,000 idle objects whose part kept a sum in a transient `int`.

**Cause.** The fix in `cached-label-fills-the-heap.md` guessed from the bytecode: a field that is tested for null was a cache, and any other was data. A constructor's stores were not reported at all.

**Fix.** The guess is gone, since the same code can be either. Every such object stays while there is room, on a list of its own, whose older half leaves once a collection has left two thirds of the heap in use, or a third while under an eighth is free.
A constructor reports the transient fields that it sets from its variables.

**A mistake in it.** At first the heap was looked at only for a new object and at every 64th use, and only by the last collection. A model's test (`recheck8/01`) filled caches of 8 MB at a second use, and a node ended.
Now each use of such an object looks. `PlainLoadTest.alsoIfTheirCachesGrowAtALaterUse` shows it.

I then dropped them whenever under an eighth was free. Another model's test (`last/03`) showed that garbage alone did that, with 5% of the heap live. Hence the third.
Its script holds now. My port of it passed without the fix too, since it depends on when the collector runs, so I left that out.

**Why the rest stays.** Transient data is in no save, so it cannot both stay and leave the heap. A node that kept all of it would end, and the failover would lose more of it than this does.

**Tests.** `Saving.keepsABodyWhosePartTestsItsTransientFieldForNull`, `keepsABodyWhosePartWasMadeWithATransientValue`, and `PlainLoadTest.idleObjectsWhosePartsHaveCachesLeaveTheHeapBeforeItIsFull`.
Each failed with its part of the fix taken out. What is left is [a limit](../failed-calls.md#what-stays-a-limit). The four scripts hold.

**Cost.** Such objects take up to two thirds of the heap, and crowd out other idle ones. That was not timed.
