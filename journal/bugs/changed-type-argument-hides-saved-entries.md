# A changed type argument hid saved entries

Find `tools/01`, by a model's test.

**How it showed.** After `Integer` became `Long` in `extends Repository<Integer>`, or in a field's generic class, `get(7L)` gave null.

**Cause.** A layout said nothing of a superclass's type arguments, and the check of a changed field followed only the JDK's containers and bare type variables.

**Fix.** A layout's base has a hash of the `extends` clauses. `ContentsCheck` follows type variables through supertypes, fields and collections.

**Test.** `MisreadingTest.aChangedTypeArgumentIsCheckedWhereverItLeads`.

**Cost.** Up to nine bytes in the layout of a class with a generic superclass. 0.2.0 refuses such a layout.

**Limit.** A changed `extends` clause is not noticed in a state that 0.2.0 saved last. Checking all such states would refuse those whose contents never fitted, as after an unchecked cast, under unchanged classes.

**Nearly missed.** A saved constant has a hash of its encoding, layouts included. That hash is taken from layouts as 0.2.0 wrote them, or else each old constant would load as a copy. In 0.3.0 the value format's version [stayed 1](value-format-kept-its-number.md) for the same reason: it is the first byte of what is hashed.
