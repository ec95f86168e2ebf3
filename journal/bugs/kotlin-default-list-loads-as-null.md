# An added Kotlin property with the default `listOf(a, b)` loaded as null

Find `connect5/06`. A model's test found it.

**How it showed.** Such a `var` was null after an upgrade, and such a `val` was refused.

**Cause.** `DefaultArguments` passed over a default that loads any local variable, and Kotlin builds a vararg's array in one.

**Fix.** A default may load what it has stored itself.

**Cost.** None is known.

**Test.** `MisreadingTest.aDefaultArgumentMayHaveLocalVariables`. `setOf`, `mapOf`, `map`, `apply` and `List(3) { it }` were tried with Kotlin 2.1.0.

**Left as it was.** A `var` whose default uses another parameter is null or zero, as the manual says of a field with a setter. The tester also saw a `@Transient` constructor property load without its default. No fix was tried for that.
