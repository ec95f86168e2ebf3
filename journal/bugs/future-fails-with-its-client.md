# `toFuture()` failed with its own process, though its thread lived

A model's test found it (`signals/18`).

**How it showed.** A client was paused for 5 s. Its future of a node's thread failed, and could no longer cancel that thread.

**Cause.** The future took whatever its `join` threw, also the joiner's own failure.

**Fix.** It joins again after that, unless the session is closed.

**Cost.** Such a future now waits for as long as its process is cut off.

**Test.** `SignalsInFaultsTest.aFutureOutlastsAPauseOfItsClient`.
