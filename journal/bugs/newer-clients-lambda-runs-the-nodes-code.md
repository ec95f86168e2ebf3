# A caller's lambda was replaced by the node's version of it

Find `clients/09`, by a model's test.

**How it showed.** A newer client passed `days -> days > 365`, and the node ran `days > 30` and deleted data.

**Cause.** Calls followed the rule for saved state, where edited code takes the place of the old.

**Fix.** In arguments and results, a lambda or anonymous class whose fingerprint differs is refused (`TypeDescriptor.codecInCall`).

**Test.** `ClassChangeTest.aCallNeverRunsOtherCodeThanWasSent`.

**Cost.** During a roll, such a call fails until both sides have the same version.

**Limit.** Methods that a lambda calls are the receiver's, as a named class's are.
