# A job that a view left in a queue changed the real object

A model's test found it.

- **How it showed.** The job ran after the view, and its write was saved.
- **Cause.** Once the scan was over, the copy was a handle to its own lambdas too.
- **Fix.** If the copy's load ran no code, its lambdas stay its own. One that changes it after the scan is refused, since it may as well be a listener that gets real events. The rest stays open: a hook's listener must lead to the real object, and nothing tells it from a job.
- **Test.** `ScanTest.aJobThatAViewLeavesInAQueueDoesNotChangeTheRealObject` and `aJobThatAViewLeavesInAQueueMayReadTheCopy`.
- **Cost.** Two encodings of the copy for each late job, and the queue keeps the copy in the heap.
- **Not chosen.** Dropping the change in silence would lose a listener's writes.
- **What failed.** We ran every call on such a copy as its lambdas run ([the patch](../attempts/scans-copy-is-never-a-handle.patch)). The bug's test passed. But a copy that a view had handed to other code then answered with the scan's old values for ever, where it shows the real object now (`ScanTest.aCopyThatAViewHandsToOtherCodeShowsTheRealObject`). A call does not show beforehand whether it will read or write.
