# A trait's field that is set in two steps got only the second

Seen beside the finds of `connect5`. A model's test found it.

**How it showed.** An added `var n = 3; n += 2` in a Scala trait loaded as 2.

**Cause.** An assignment that reads its own field is no initialiser. A trait reads by a getter, which that check missed.

**Fix.** In a trait, the getter counts as a read.

**Cost.** Such a field is refused, whether added or transient, as in a class.

**Test.** `MisreadingTest.butNotFromTheLastOfTwoSteps`.
