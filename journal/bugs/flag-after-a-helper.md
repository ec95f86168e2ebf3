# A flag that is set after a helper frees the permit which the helper handed on

A model's test found it, while it was written for `core5/03`.

**How it showed.** In `try { takeAndHandOn(); handedOn = true; } finally { if (!handedOn) s.release(); }`, a failover inside the helper freed the permit.

**Cause.** `ReleasingFinallys.isSettled` takes a variable that is set right after the call for one that tells whether a permit was taken, as `acquired` does. It does not look at which value leads to the release.

**Fix.** None was tried. Following the constant that is stored, also into helpers, would tell the two apart.

**Test.** `ReleasingFinallysTest.aPermitThatAHelperMayHaveHandedOnStaysTaken`, which is expected to fail.

## Closed

A variable that is set to a constant right after the call now has that value, also in helpers. A helper's result tells of the permit only if the helper makes no call once it has it.
The tests are that one, and `norDoOtherFlagsOrOtherLaterPermits`.
