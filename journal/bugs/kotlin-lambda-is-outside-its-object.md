# A Kotlin task or callback could not use its object's collections

Find `connect3/09`. A model's test found it.

**How it showed.** `thread { legs.add(1) }` and a callback `{ legs.add(it) }` were refused: the field "was read from outside its shared object".

**Cause.** Kotlin's lambda bodies are static methods that take the object as the argument `this$0`. Only instance methods had a prologue that enters the object.

**Fix.** Such a body gets one too. It is sent to its object if it changes a field's value by a method of the JDK's, or uses such a value and has only immutable arguments. Any other enters a live body in the same process, and otherwise runs where it is called.

**Test.** The differential suite's `KotlinLambdas`. The find's script holds with Kotlin 2.2.

**Dropped.** Sending every body that uses a field, as for Java's lambdas. One that reads a field and fills its argument works today, and would silently fill a copy.

**Limits.** A callback that has a mutable argument, and changes a field's value only by way of other code, is still refused on another node. So is any in a class that was stripped of its variables' names.
The first, `kotlin-callback`, is right now that [callbacks borrow](../callbacks.md), and `KotlinLambdas.oneWithAMutableArgumentChangesItsObjectsListByAHelper` shows it.

**Tried for `kotlin-callback`, and undone.** A change to a copied argument [is refused now](callback-changes-a-copy.md), so sending more bodies seemed safe. I sent each one that hands a field's value to other code,
and ran six programs of Kotlin 2.1 on three nodes.

| The callback | Before | With the change |
| --- | --- | --- |
| `addSize(legs, it)`, `it.mapTo(legs) { … }` | refused | right |
| `describe(legs, it)`, `it.add(legs.joinToString())`, `it.add("" + legs.sum())` | right | refused |
| changes both `legs` and `it` | refused | refused |

The first bodies of the first two rows differ only in the helper that they call, so no rule on the body alone can tell where to run them. The last row works in neither place.
A fix must carry changes back to the argument or the field, which takes a new kind of message. `KotlinLambdas.soDoesOneThatReadsItByAHelper` keeps the second row working.

**Cost.** None.
