# A dead thread went on waiting for a page of its scan

Find `connect/13`, by a model's test.

**How it showed.** A holder whose monitor was lost got its error after 18 s.

**Cause.** It waited in `CompletableFuture.join`, for the oldest page. A page looked at the clock only between shares of 512 objects.

**Fix.** The caller waits as a segment does, for any page. A page looks at the clock after each object.

**Test.** `StoredReadsTest.aCallersDeathEndsItsWaitForAPage`.

**Cost.** One reading of the clock for each object.
