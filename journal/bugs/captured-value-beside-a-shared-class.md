# A captured value is not lent if it has a superclass of a shared class

**Find:** `borrow/04`, by a model's test.

**How it shows.** `dock.each(b -> invoice.lines++)` counts nothing if `Invoice` and the shared `Carrier` both extend `Entity`.

**Cause.** The weaver makes `Entity` a `SharedObject`, and `CallbackTypes` took each field of such a type for a handle.

**Fix.** Only a field whose class has `@Shared` counts as one. `KeptCallbacks.allCopied` and `BarrierHooks.updating` made the same test, and now ask for an identity.

**Tests.** `OwnCalls.aPlainValueWithTheSameSuperclass`.
