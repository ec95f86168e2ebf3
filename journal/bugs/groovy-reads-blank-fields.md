# A Groovy client read 0 and null from a shared object's fields

**Find:** `polyglot/05`, by a model's test.

**How it showed.** `dock.free` gave 0 in a Groovy script, with no error. The test for it showed more: a setter that is called in the same way lost its write, also inside the object.

**Cause.** A method handle's use of a field was checked at the instruction that calls the handle. Groovy links an `invokedynamic` site to the handle, so there is no such instruction, and it read the blank fields of the client's stand-in.

**Fix.** A lookup gives a getter or setter of a shareable class's field with the check inside it (`FieldHandles`). From outside it is refused, as other reflection is. Inside, it marks the field.
`revealDirect`, `reflectAs` and `IndirectCalls` look behind the check, so the handle still counts as direct.

**Tests.** `GroovyCallers.aLinkedGetterReadsFromOutside`, `aLinkedSetterWritesFromOutside` and `aLinkedSetterWritesFromInside` failed before. `aGetterStillRevealsItsField` guards the wrapping.

**Cost.** Woven code that calls such a handle checks twice.
