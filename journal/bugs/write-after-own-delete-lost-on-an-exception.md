# A write after a method's own delete was dropped if the method threw

Find `recheck/23`, the rest of `threads/06`. A model's test found it.

**How it showed.** The method deleted its object, changed it and threw. The caller got that exception, and the change was gone.

**Cause.** The deleted instance was compared only after a normal return.

**Fix.** It is compared after an exception too, so the hold is refused and undone.

**Test.** `MakingTest.aChangeAfterItsOwnDeleteIsRefusedAlsoIfTheMethodThrows`.

**Cost.** None is known. No speed was measured.
