# A primitive transient field came back as zero

Find `field/19`. A model's test found it.

**How it showed.** `transient int free = 4` was 0 after a load if a constructor might override it, or if the expression was a switch on text or had a pattern.

**Cause.** No initialiser was found, and the refusal was waived for any primitive that some method assigns.

**Fix.** An expression may have locals of its own. A primitive that a constructor works out is refused, as the manual says.

**Test.** `LoadingTest.aPrimitiveTransientFieldGetsItsInitialiserOrIsRefused`.

**Cost.** A class that silently lost such a value is refused.
