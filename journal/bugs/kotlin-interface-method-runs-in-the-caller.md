# A Kotlin interface's method ran in the caller

**Find:** `polyglot/03`, by a model's test.

**How it showed.** With `-jvm-default=disable`, a call of an inherited `fun book(plan) { bookings.add(plan) }` returned, and nothing was saved.

**Cause.** The class's method is flagged as a bridge, and hands `this` to a static method of `DefaultImpls`. Bridges got no prologue, on the guess that each calls a method that has one.

**Fix.** A bridge that hands `this` to a static method gets the prologue of any method. Nodes of 0.5.0 have that operation already.
Lambdas in `DefaultImpls` now count as the interface's callbacks. Before, their changes to captured variables were lost too.

**Tests.** `KotlinCallbacks.oldInheritedMethod` and `oldVariableInAnInterface`. Both failed before.

**Cost.** The suite runs Kotlin's compiler a second time, beside the first.
