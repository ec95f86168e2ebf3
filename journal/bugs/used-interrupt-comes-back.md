# An interrupt that was handled comes back with a restored deadline

It is a known issue (K39), which a model's test shows. It is still open.

**How it shows.** Inside `within`, a thread uses up an interrupt, and later its deadline. It then interrupts itself to restore the deadline, and has the interrupt again after `within`.

**Cause.** Interrupting oneself restores every signal that was used up in the scope.

**Why no rule is exact.** A library's uninterruptible wait takes the interrupt, takes the deadline, and interrupts itself once. Those are the very same steps, and there the interrupt must come back, or it is lost.
Only the program's intent differs. We keep the doubled interrupt, since the lost one would let a stopped plan go on.

**What we did not do.** The test restores the deadline in a call that began after the interrupt was used, and a rule for that case alone would pass it. The same program without the call would stay wrong.
Tying a restoring to the method or the `catch` block that took the status loses the interrupt when a helper takes it and its caller puts it back.

**Test.** `MixedSignalsTest.restoringADeadlineDoesNotBringBackAnInterruptThatWasHandled`, which is expected to fail.
