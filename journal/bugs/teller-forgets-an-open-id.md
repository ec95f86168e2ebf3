# `weft check` counted one transaction too many

A half-hour `weft check --root` with seed 711644851 found it, once in 38,725 cases.

**How it showed.** A teller's count was 15, where it expected 14. One of the client's transfers had begun 150 ms before a power cut, and failed. After more failures, one ended with no count, and so was declined, interrupted or cancelled.

**Cause, probably.** The first try had committed under its ID, and a signal ended a repeat before that learnt so. `Teller` then took the ID for uncommitted, and forgot it.
The record has neither the IDs nor why a transfer ended, so it fits a transaction that counted twice as well.

**Fix.** A signal no longer closes the ID of a repeat.

**Test.** None. The half hour has not been run again.
