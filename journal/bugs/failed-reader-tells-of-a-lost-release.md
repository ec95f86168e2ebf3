# A failed thread logged a release that a crash then lost

A model's test found it (`recovery/02`).

**How it showed.** A method caught `ThreadFailedError` and returned a volatile field. Its caller logged 83, and after the node's crash the field was 75.

**Cause.** `Frames.leave` exchanged dependencies for a dead thread only if it had written. A dead reader left with the value, but not with its records.

**Fix.** A dead frame now leaves by the same rule as a living one.

**Left.** A dead thread does not wait for the stamp of a borrowed object's write (`Loans.awaitStamp`). That was not tried.

**Test.** `QuietReleasesTest.aFailedReaderTakesAlongWhatItHasSeen`.
