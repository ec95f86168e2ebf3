# A Kotlin task or callback could not use its object's collections

Find `connect3/09`. A model's test found it.

**How it showed.** `thread { legs.add(1) }` and a callback `{ legs.add(it) }` were refused: the field "was read from outside its shared object".

**Cause.** Kotlin's lambda bodies are static methods that take the object as the argument `this$0`. Only instance methods had a prologue that enters the object.

**Fix.** Such a body gets one too. It is sent to its object if it changes a field's value by a method of the JDK's, or uses such a value and has only immutable arguments. Any other enters a live body in the same process, and otherwise runs where it is called.

**Test.** The differential suite's `KotlinLambdas`. The find's script holds with Kotlin 2.2.

**Dropped.** Sending every body that uses a field, as for Java's lambdas. One that reads a field and fills its argument works today, and would silently fill a copy.

**Limits.** A callback that has a mutable argument, and changes a field's value only by way of other code, is still refused on another node. So is any in a class that was stripped of its variables' names.
The first is open as `kotlin-callback`, and `KotlinLambdas.oneWithAMutableArgumentChangesItsObjectsListByAHelper` shows it.

**Cost.** None.
