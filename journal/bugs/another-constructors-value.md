# A superclass's added field got the value of a constructor that never runs

Find `planner/04`, by a model's test. It was named `another-constructors-value`.

**How it showed.** `Vehicle` gained `capacity`, which `Vehicle()` sets to 33. A saved `Van`, whose constructor calls `super(4)`, loaded with 33.

**Cause.** The default was taken from the field's own class, whatever the object's class.

**Fix.** `SuperCalls` follows the subclass's `this(...)` and `super(...)`. The field gets what those constructors assign, or the constant that they are passed. A value that is worked out is refused.
Where the object's maker chooses the value, the default holds as before.

**Test.** `MisleadingEditsTest.anAddedFieldGetsItsValueFromTheConstructorThatItsSubclassCalls`.

**Cost.** None after a layout's first load.
