# A scan's view logged a release that a crash then lost

Find `recovery/03`, by a model's test.

**How it showed.** The log said 179, and the value was 166 after the failover.

**Cause.** A page awaited the save only before its reply. The hook, the filter and the view had run by then.

**Fix.** Each read of a page awaits its save before any code sees it.

**Test.** `StoredReadsTest.aViewSeesOnlyWhatIsSaved`.

**Cost.** On a shard that is being written, one wait for a save for each 512 keys or 256 KB, in place of one for each page.
