# A field set through an adapted method handle was not saved

Find `state/02`, found by a model's test.

**How it showed.** Jackson 3 sets fields through `unreflectSetter(field).asType(..)`. Under the monitor, such a write was gone after a
failover. From outside, such a getter read a blank field. `Field.set` on a final field of a part was lost too.

**Cause.** Only direct handles were known to reach a field, and only by their first argument. Reading a field of an immutable type leaves no mark.

**Fix.** `IndirectCalls` takes a handle apart, once, into the fields and methods that it uses and the objects that are bound into it. Each
argument and bound object is then marked, reported or refused as for a plain access. A handle with bound objects also marks all fields, as
does a reflective store into an object that has only final fields. Marks cost a comparison, never a wrong save.

**Test.** `UnseenChangesTest.aFieldThatAHandleSetsIsSaved`.

**Cost.** A look-up in a weak table for each argument of a handle's call in woven code.
