# A subclass of a shared class was refused for its interface

**Find:** `mixed/02`, by a model's test. It came with [the refusal of late interfaces](nested-jar-default-method.md), so 0.5.0 did not have it.

**How it showed.** A class that inherited `@Shared` was refused if it added an interface with a default method, and that loaded first.

**Cause.** The scan declared the supertypes only of classes whose own file has the annotation.

**Fix.** It declares those of every shared class. It also finds a subclass whose shared superclass is outside the scan, as a plug-in's is.

**Tests.** `EarlyInterfacesTest.inASubclassThatInheritsTheAnnotation` and `inASubclassOfASharedClassThatAnotherScanFound`.

**Cost.** A scan reads the superclasses that lie outside it. It was not measured.
