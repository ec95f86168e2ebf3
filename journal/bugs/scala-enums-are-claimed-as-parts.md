# Scala's enums could not fill their caches once two objects held them

Finds `connect5/04` and `connect5/07`. A model's test found it.

**How it showed.** A `lazy val` of an enum's case was refused, and so were an `Enumeration`'s `toString` and `withName`.

**Cause.** They load as the process's own instance, but `Parts` claimed them and all that they lead to for each holder.

**Fix.** They are atoms, as Java's enum constants are. So is an `Enumeration`, which a `ValueSet` leads to. The first version also took in the cases of an enum inside a class. Those are copied, and so stay parts. An `Enumeration` that is no top-level object is refused when it is saved.

**Cost.** A write to a case's `var` is not guarded, as in a Java enum. A `ValueSet` is saved with a copy of its `Enumeration`, whose table of names another thread may now be filling. That race was not tried.

**Test.** `ScalaEnumsTest.noneOfThemIsAPartOfItsHolder`. `ValueSet`s, keys of maps and subclasses of `Val` were tried with Scala 2.13.15 and 3.3.6.
