# A private lock on a silent node makes an error late

Find `record/08`, by a model's test. It is open, as `private-lock-error-late`.

**How it showed.** If the node of a `Lock` that a thread holds between calls freezes, and then so does the node that it runs on, its error can take 5.6 s.

**Cause,** as the tester read it. That node is not in the call chain, so the origin does not time its silence.

**Fix.** None was tried, since lost writes and wrong answers came first.

**Test.** A case of `LateInFaultsTest` is expected to fail.
