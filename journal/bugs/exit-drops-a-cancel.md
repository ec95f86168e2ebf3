# A JVM with the agent dropped its last cancel as it exited

A model's test found it (`signals/16`).

**How it showed.** `main` cancelled another client's plan and returned, with its session open. The plan booked.

**Cause.** Only a session's `close` and the commands' exits waited for open cancels.

**Fix.** `Weft.connect` does so at the JVM's exit too, after the application's own hooks, which may cancel as well. The commands' code for that has moved to `JvmExit`.

**Cost.** An exit waits up to 5 s, but only with a cancel on its way.

**Test.** `CancelAtExitTest`.
