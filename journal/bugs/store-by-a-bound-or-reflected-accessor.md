# A store by a bound VarHandle or a reflected updater was lost

It was suspected from the code, and a model's test showed it.

**How it showed.** A call set a field by a `VarHandle` with bound coordinates, or called a field updater or a `Field` by reflection or by a method handle. It returned, and the field was not saved. A stranger's such store was not refused.

**Cause.** The weaver took an accessor's first argument for its target. A bound handle has none, and a reflective call hides it.

**Fix.** `IndirectCalls` takes an adapted `VarHandle` apart as it does a method handle. An accessor that is itself called indirectly counts as storing into some field of its target.

**Tests.** `IndirectWritesTest.aStoreAfterACallToAnotherObjectIsSaved` and `aStrangersStoreIsRefused`.

**Cost.** Each store by a `VarHandle` tests the handle's class. Not measured. A method handle of an accessor does not show which operand is the target, so it is refused too if the value is another object's part.
