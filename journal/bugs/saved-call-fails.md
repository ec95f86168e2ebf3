# A call whose write is saved fails beside an undoing

A run of CI on a busy machine found it. It is open, as `saved-call-fails`. 0.5.0 has it too.

**How it showed.** `RacingWritesTest.whatACallHasAddedUnderAPrivateLockStays` failed once. Its call adds under a private lock, and then opens a gate in a static. The holder behind that gate clears the collection and is refused.
The call was still inside at that undoing, and got `ThreadFailedError`. A call that is made to stay does so in 20 rounds of 20. Its write stays each time.

**Cause.** It was not traced. By the code, a call that has used a static may have changed its parts unseen, so the undoing counts the holder's change as the call's too.

**Fix.** None was tried. It was found too late for a change to the undoing to be tested.

**Tests.** The old test raced the call's return against the undoing. It is now three. In the first, the holder still clears while the call returns, but is refused only afterwards.
In `soItDoesIfThatCallIsStillInsideAtTheUndoing` the call always stays. Every write must stay there too, and only the call's error is expected. The third keeps the old race, and is marked as racy.
A second reader found my first two looser than the old test, and asked for the third, a narrower mark and a check after each call's end.
