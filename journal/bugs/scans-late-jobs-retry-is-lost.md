# A late job of a scan was refused once, and then lost its write (`late/08`)

A model's test found it.

- **How it showed.** A listener that a view had registered reset a counter. Its retry succeeded, and the real counter stayed as it was.
- **Cause.** `ScratchCopy.runLambda` compares the copy before and after. The refused change stayed in the copy, so the retry showed no difference.
- **Fix.** After one refusal, every late job of that copy is refused.
- **Test.** `ScanTest.aLateJobsRetryIsRefusedToo`.
- **Cost.** A job that only reads such a changed copy is refused too.
- **Later.** A first store of the value that the copy has [is refused too](scans-late-job-loses-a-store.md).
