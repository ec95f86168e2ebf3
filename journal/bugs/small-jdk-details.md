# A copy changed an order, a capacity or a locale

Find `field/12`. A model's test found it.

**How it showed.** Crowded buckets and shrunk `Properties` changed their order, a `Vector` lost its capacity, and a stripped Thai locale got its digits back.

**Cause.** A bucket that is a tree has a list of its own, which adding does not rebuild. The rest was not written.

**Fix.** `TreeBuckets` links that list in the saved order. The heads of the other three have more in them, which a reader takes if it is there.

**Test.** `FidelityTest.bucketsThatAreTreesKeepTheirOrder`, `soDoCapacitiesAndLocales`.

**Cost.** A load scans each hash table once.
