# Three cases that format 2 left open: old layouts, a dropped interface, a constant's array

A model's review named them. `UnnoticedEditsTest` tests each. The first two are closed by [format 3](../record-and-compare.md) and its migration, and the third is a limit.
What follows is why format 2 could not close them.

**`older-layouts`.** 0.2.0 wrote nothing of a superclass's type arguments or a lambda's jumps, so its state after an edit has the very bytes that it has with none. Refusing all that does not fit would lock out
states that never fitted, as after an unchecked cast. It ends when the object is next saved. No fix is possible from the bytes, except for [a lambda that was alone in its method](new-code-takes-a-legacy-ones-number.md).

**`dropped-interface`.** A field or an array of the interface's type refuses the value. A collection's elements are checked only if the field's declared type has changed, and a layout does not list interfaces.
The saved data stays whole, and the use fails loudly. I tried checking, at each load, the fields whose type arguments name one of the application's interfaces.
With no edit at all, that kept an acknowledged `List<Step>` from loading after a failover, since an unchecked cast had put a tombstone in it. That is worse than the bug. To tell the two apart, each layout needs a hash of its
supertypes. That is a new stored format, since an enum's layout has only its name, and it would do nothing for what is already stored.

**`constant-with-an-array`.** A constant whose arrays are all empty is now a sentinel (`aLibrarysConstantWithAnEmptyArrayStaysItself`). An array with elements can change. Naming its constant would drop those changes from the
state, so it is still copied. In the application's own classes a constant that is compared with `==` is refused instead; doing so for libraries would refuse values that work today.

I tried writing such a constant in full, with its field's name and a hash of its present contents, and reading it as the constant where that is the same. It then stays `==`, as state, argument and result. But two objects that were
each passed `Grid.BLANK` now shared one array, and the first read 2 where it had written 1. One process does the same, but the docs promise copies of what can change, and programs may rely on that. A value does not show whether its array will be written.
