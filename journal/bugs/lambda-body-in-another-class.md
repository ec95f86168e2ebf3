# A Kotlin callback in an interface or a coroutine changed a copy

**Find:** `polyglot/04`, by a model's test.

**How it showed.** `dock.each { seen.add(it) }` returned, and `seen` was empty, if it was written in an interface's method or inside `runBlocking { }`.
So it was if the lambda got `seen` in an extension function, or from `if (c) this else other`.

**Cause.** Only the static bodies in a shared class itself had a prologue. And `PartsOfSelf` lost sight of the object where two branches met, and in any helper that was not a compiler's.

**Fix.** [Any static body](scala-2-lambda-changes-a-copy.md) that was written in its object's source gets the prologue. `PartsOfSelf` follows the object through branches, into a helper whose parameter has a shareable type,
and into an inner object's own method that returns a part. That holds for Java too. The find's third case, `::note` with a default argument, had been mended with [the stubs](kotlin-default-argument-is-a-copy.md).

**Not chosen.** To follow the object into a parameter of type `Object`. Libraries cast those to `Map` or `Iterable`, so a callback that only logs `this` would be sent away.
To send every lambda that has captured a receiver: a client's `with(dock) { ... }` looks the same as an extension function's, and must stay in the client. So such a body is sent only if its lambda has been copied, which the mark on its handle shows.

**Left.** `part-through-a-function`. A helper that is abstract counts as getting a part, but one that takes an `Object`, or is overridden, is not followed ([an inherited one](inherited-helper-changes-a-copy.md) now is). No reading of code covers all of those.
The rule for any code would be that the owner names the parts in the result of each call on a marked handle, and the barrier refuses changes to their copies, as it does for collected ones. That was [done later](part-through-a-function.md).

**Tests.** `KotlinCallbacks.lambdaInAnInterface`, `lambdaInACoroutine`, `lambdaInAnInnerClass`, `oldLambdaInAnInterface`, `partByAnExtension`, `lambdaInAnExtension`, `partByAnInterface`, `partOfEitherObject` and `partByASafeCall`. All failed before.

**Cost.** A callback whose helper only reads a part of its object now runs on that object's node, as it does if it reads the part itself.
