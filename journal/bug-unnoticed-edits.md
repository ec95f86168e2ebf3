# Three cases that stay open: old layouts, a dropped interface, a constant's array

A model's review named them. `UnnoticedEditsTest` shows each.

**`older-layouts`.** 0.2.0 wrote nothing of a superclass's type arguments or a lambda's jumps, so its state after an edit has the very bytes that it has with none. Refusing all that does not fit would lock out
states that never fitted, as after an unchecked cast. It ends when the object is next saved. No fix is possible from the bytes, except for [a lambda that was alone in its method](bug-new-code-takes-a-legacy-ones-number.md).

**`dropped-interface`.** A field or an array of the interface's type refuses the value. A collection's elements are checked only if the field's declared type has changed, and a layout does not list interfaces.
The saved data stays whole, and the use fails loudly. A fix needs a hash of the supertypes in each layout, and a check of all generic fields when one differs. It was not tried.

**`constant-with-an-array`.** A constant whose arrays are all empty is now a sentinel (`aLibrarysConstantWithAnEmptyArrayStaysItself`). An array with elements can change. Naming its constant would drop those changes from the
state, so it is still copied. In the application's own classes a constant that is compared with `==` is refused instead; doing so for libraries would refuse values that work today.
