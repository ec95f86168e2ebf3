# A Scala default argument was a copy of its own object's part

**Find:** left over from [Kotlin's defaults](kotlin-default-argument-is-a-copy.md), and shown by a model's test. Its name is `scala-default-is-a-copy`.

**How it showed.** Another object called `def mark(which: Booking = booking)` with no argument. The call returned, and the booking was as before.

**Cause.** Scala's caller gets each default from a getter, and passes it on. Both calls copied.

**Fix.** The getter's [result is guarded](part-through-a-function.md). If it has parts, the next call says which argument it is (`ScalaDefaults`). The owner calls the getter again if its code shows no effect, and passes the original.
Any other such default is lent, so a change comes back to the guarded copy and is an error. The method's other writes stay.

**Not chosen.** To call every getter again would repeat its effects. To keep the first result in the owner would need a lifetime for it, across undoings and moves.

**Bugs of this fix,** found by a model's tests. In `again4/01`, a later default changed the field before the getter ran again, and the method got the new value. Now no later getter may have an effect, and the original must be written as its copy is.
In `again4/02`, hashing a `BigDecimal` counted as a change, so Scala's numbers are no longer guarded. Reading a `lazy val` of a lent default still counts. That is `scala-default-is-refused`, and `lazyValOfADefault` is marked.
The tests are `defaultBeforeAnEffect`, `defaultBeforeAnArgumentsEffect` and `defaultThatIsANumber`.

**Left.** A method that stores a default of the second kind stores a copy, as it does with any argument.

**Tests.** `ScalaCallbacks.defaultArgument`, `namedDefault` and `defaultThatIsWorkedOut`. `defaultsThatChangeNoPart` shows that a getter with an effect runs once.

**Cost.** A default that can change costs a walk of its object's state, which was not timed. The fix begins at level 2.
