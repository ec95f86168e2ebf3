# An added Kotlin property got its default, though its subclass passes another value

Find `connect5/02`, a regression of [the fix for added fields](added-scala-or-kotlin-field.md). A model's test found it.

**How it showed.** After `Vehicle` gained `val axles: Int = 2`, a saved `Truck : Vehicle(id, axles = 5)` loaded with 2. 0.3.0 refused that load.

**Cause.** `DefaultArguments` looked only at the constructors of the field's own class.

**Fix.** The default holds only if each call from the direct subclass's constructors sets that parameter's bit in the mask. Otherwise the load is refused.

**Cost.** Such a `var` is refused too, where 0.3.0 gave it null or zero. So is a subclass that reaches the default through a secondary constructor.

**Test.** `MisreadingTest.butOnlyIfItsSubclassTakesTheDefault`. Sealed and abstract classes, two levels of subclasses and a subclass that passes only another parameter were tried with Kotlin 2.1.0, and get the default.
