# A load hook's checked exception leaks the monitor or hangs the call

A model's tests found it three times: `signals/08`, `signals/09` and `signals/10`.

**How it showed.** An `@OnLoad` method threw a checked exception, which one interrupt can cause. A maker that had the monitor kept it, and its next write was acknowledged but never saved.
A caller on another member got no reply at all. And `tryLock` took a hook's `CancellationException` for the end of its own wait, so it returned false and lost the cancel.

**Cause.** `BodyMaker` wrapped what a constructor threw, but not what a hook threw. The code around it caught only `RuntimeException | Error`, though application code can throw anything.

**Fix.** `BodyMaker.make` fails in one way, with `Thrown`, whatever step threw. Every clean-up on the paths of calls, saves, undoings, timers, tasks and scans catches `Throwable`.
If something still reaches the bottom of a visiting thread, `Visits.passDown` fails the logical thread, so its caller does not wait for ever. No test reaches that last guard.
Wider catches alone would have left `signals/10`, and a block would still have got `RefusedError` in place of the hook's exception.

**Test.** `FailedLoadTest` tries five kinds of throwable, an interrupt, a cancel and a deadline with each of six kinds of use.

**Cost.** None.
