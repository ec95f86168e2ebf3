# A backup of large objects could not be restored

Find `tools5/05`. A model's test found it.

**How it showed.** With 512 MB heaps, 16 objects of 16 MB were served and backed up. Each `restore` of them ended with `OutOfMemoryError`.

**Cause.** The command kept 16 pages under way, whatever their size. A page has at least one whole state, and is copied several times.

**Fix.** A page counts once for each 256 KB. So at most 4 MB are under way, or one larger page.

**Test.** `RestoreTest.largeObjectsAreRestoredWithASmallHeap`.

**Cost.** Objects above 2 MB are sent one at a time. The command still needs room for several copies of the largest. No speed was measured.
