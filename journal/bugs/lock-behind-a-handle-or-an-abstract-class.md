# A lock was not counted behind a handle of an interface, or an abstract class

It was suspected from the code, and a model's test showed it.

**How it showed.** Leaving a `Lock` by an abstract method of its superclass saved nothing. One that was taken by a method handle of the application's interface was not held at the thread's next call.

**Cause.** Only a call instruction on an interface asked whether its receiver was a `Lock`.

**Fix.** So do a call of an abstract class's abstract method, and a handle that is looked up for any abstract method with the name and type of a lock's.

**Tests.** `IndirectWritesTest.leavingALockThroughAnAbstractClassSaves` and `aLockThatIsTakenByAHandleOfAnInterfaceIsHeldFromCallToCall`.

**Cost.** Such a handle is no longer direct, so `LambdaMetafactory` does not take it. `revealDirect` still does.

**Left.** A method reference to the abstract class's method is not woven, since a process of 0.5.0 could not read a value that names its bridge. Nor is a call of a method for which the superclass has code.
