# A callback's helper changed a copy of a part

**Find:** the rest of `polyglot/04` and `late/05`, by a model's tests. Its name is `part-through-a-function`. Three suspected cases were then reproduced.

**How it showed.** `dock.each(_ => add(this))` returned, and the list that `add` had got from a getter was as before. So it was with a part that came through a `List` or a Kotlin `Sequence`, in an `object` inside
an extension function, and after Scala's or Kotlin's `other.items += x`.

**Cause.** The weaver sends a callback to its object only if it can follow `this` to a getter. Elsewhere the getter was an ordinary call, whose result is a copy.

**Fix.** Such a call is known at run time, by the mark on its handle and the callback on the stack (`GuardedResults`). Its owner names the parts in the result, and the barrier refuses a change to their copies.
What is no part, such as a new list, may still be changed. A class in an extension function gets the mark too. A statement that changes another object's property announces its getter (`ChangedProperties`).

**Not chosen.** To send every callback that lets `this` escape would move one that only logs it. To guard every property's copy would refuse reads, since a `lazy val` and `ListBuffer.toList` store.
So `val items = other.items; items += x` changes a copy, as it does after a Java getter.

**Tests.** `ScalaCallbacks.partByAFunction` and `anothersProperty`; `KotlinCallbacks.partInASequence`, `partOfAnObjectInASequence`, `classInAnExtension` and `anothersProperty`; `CallbackHelpers.partByWayOfAList`.
`readByAFunction`, `anothersPropertyIsRead` and `aResultThatIsNoPartMayBeChanged` show what stays allowed.

**Cost.** Such a call walks the stack, and its owner's state if the result can change. It keeps its stack while it waits. None of that was timed. A getter that fills a field of such a copy is refused.
Nodes of 0.5.0 name no parts, so the guard begins at level 2.
