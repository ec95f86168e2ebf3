# Scala's enum cases shifted, and its empty Vector was duplicated

Finds `connect3/07` and `connect3/03`, by a model's test.

**How it showed.** After a case was added at the start of an enum, a saved `Paid` was `Booked`. A copy of `Vector.empty` was not equal to it, so one route became three keys.

**Cause.** A case's ordinal had changed, so it was read as a copy, whose `readResolve` goes by the ordinal. The empty Vector is an `object` with fields, whose `equals` rejects every other Vector.

**Fix.** A constant that is a `scala.runtime.EnumValue` goes by its field's name, also in states that are stored. An `object` with only final fields and its own `equals` is resolved to its one instance.

**Test.** `MisreadingTest.aCaseOfScalasEnumGoesByItsName` and `anObjectOfScalasThatEqualsOnlyItselfStaysItself`.

**Cost.** None known.
