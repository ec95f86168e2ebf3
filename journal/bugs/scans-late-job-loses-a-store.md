# A scan's late job stored the copy's own value, and that was lost

It was a known issue, which a model's test showed.

**How it showed.** A view left a job that set a counter to 1, which the copy had. The real counter was 2 by then. The job succeeded, and the counter stayed 2.

**Cause.** Only a comparison of the copy's bytes judged a late job.

**Fix.** After the scan, the copy's code marks the fields that it assigns in a real frame, and any mark refuses the job. Before the first late job the copy's parts are frozen, so the write barrier refuses a change to one.

**Tests.** `ScanTest.aLateJobsStoreOfTheCopysOwnValueIsNotLost` and `norIsSuchAStoreIntoAPart`.

**Cost.** A late job is refused for a call such as `putIfAbsent` whatever that finds, since the real object may differ. The first one walks the copy.
