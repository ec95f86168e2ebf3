# In Kotlin, `::sign` for a `fun interface` changed a copy

**Find:** cases c2 and c5 of the `guest` probes, by a model's test.

**How it showed.** `dock.inspect(::sign)` returned, and the booking was unsigned. And a reference to a local function was refused when it changed a captured `var`.

**Cause.** For a `fun interface` Kotlin makes a class of another kind, whose receiver is in a field `$tmp0`. That was taken for a captured variable, whose calls copy. The first guess, that the class was not seen as a callback, was wrong.
The refusal came from a transient field that Kotlin's other references inherit, which was taken for a cache of the captured values.

**Fix.** `Captures` knows that name. `Guards` passes over the transient field of a function reference.

**Tests.** `KotlinCallbacks.referenceForAFunInterface` and the two after it.
