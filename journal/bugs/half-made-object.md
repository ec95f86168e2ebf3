# An object whose constructor failed was served with its final fields at zero

A model's test found it (`design/12`). It was named `half-made-object`.

**How it showed.** A constructor registered its object, the registry wrote to that, and the constructor's client was killed. A final field then read as 0 for good.

**Cause.** The half-made body was saved as an ordinary state.

**Fix.** That state lists the fields that a constructor gives a value and that are still zero, until the constructor returns. After a load with the list, a method, hook or timer whose code reads one throws.
The list is a carried field, so the format is unchanged, and 0.5.0 keeps it. To refuse the whole object would have hidden the acknowledged write.

**Test.** `DisturbedLoadsTest.aFieldThatAFailedConstructorHadYetToSetIsNotServed`, and the next.

**Cost.** A test of a static flag for each call, and a map entry during each construction. In a half-made object, a field that the constructor had already set to a computed zero is refused too.

**Other ways to the field** were suspected from the code: an interface, a kept lambda or inner object, reflection, a transient field's initialiser and a scan. Each read zero.
`PossibleReads` now takes a call that is bound at run time to reach each method that could be meant, and a scan treats these fields as it does `DrawnFields`.
`DisturbedLoadsTest.norInAnyOtherWay` has all six. In a half-made object, a method that calls any function is refused if one of the class's lambdas reads such a field. `weft get` leaves the field out.

**What is left.** A read still sees zero if the JDK's code, or that of a class which is not nested in the object's, calls back for it. A check at each read would need weaving on the hot path.
