# In Kotlin, `this::sign` changes a copy

**Find:** `borrow/13`, by a model's test.

**How it shows.** The manual's `dock.each(this::sign)` returns, and the booking is unsigned.

**Cause.** Kotlin compiles a reference to a class that inherits its receiver's field. Only hidden classes were taken for references. The suite had imitated Kotlin's lambdas in Java, and so never met one.

**Fix.** `Captures` knows that field, and its handle is [marked](roundabout-call-on-this.md).

**Tests.** `KotlinCallbacks.reference` and the three after it. The suite now runs Kotlin's compiler.
