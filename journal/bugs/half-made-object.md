# An object whose constructor failed was served with its final fields at zero

A model's test found it (`design/12`). It was named `half-made-object`.

**How it showed.** A constructor registered its object, the registry wrote to that, and the constructor's client was killed. A final field then read as 0 for good.

**Cause.** The half-made body was saved as an ordinary state.

**Fix.** That state lists the fields that a constructor gives a value and that are still zero, until the constructor returns. After a load with the list, a method, hook or timer whose code reads one throws.
The list is a carried field, so the format is unchanged, and 0.5.0 keeps it. To refuse the whole object would have hidden the acknowledged write.

**Test.** `DisturbedLoadsTest.aFieldThatAFailedConstructorHadYetToSetIsNotServed`, and the next.

**Cost.** A test of a static flag for each call, and a map entry during each construction. In a half-made object, a field that the constructor had already set to a computed zero is refused too.

**What is left.** The reads are found in the method's code and the methods that it names. One by way of an interface, reflection, a kept inner object or a scan's view still sees zero. A check at each read would need weaving on the hot path.
