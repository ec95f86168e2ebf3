# Scala's enums still loaded as another case

Find `connect4/05`. A model's test found it.

**How it showed.** After a case was added before it, a saved `Paid` was `Open`, if the enum had a `lazy val` or a `List`, or was an `Enumeration`.

**Cause.** [The first fix](scalas-singletons.md) named only a case that passed for a sentinel, with final fields of plain values. Any other was copied, and its `readResolve` goes by its number.

**Fix.** `ScalaEnums` knows both kinds. Each goes by the name of the static field that declares it, whatever it holds, and an alias in another class does not count. A case that was written in full has its name in it, and is found by that.
A `ValueSet` has only ids, but is saved with its `Enumeration`, whose table now has names. It is refused if those ids have come to mean other values.

**Test.** `ScalaEnumsTest`, on stand-ins. The find's script holds with Scala 3.3.7. Nested enums, parameters, aliases, subclasses of `Val`, keys of maps and an undoing were tried by hand, the `Enumeration`s also with 2.13.17.

**Cost.** Renaming a saved value of an `Enumeration` is refused, as for Java's enums. A state that holds a `ValueSet` or the `Enumeration` itself is refused after any of its values has moved or gone, even one that is not in the set.
A constant that 0.3.0 saved, and that holds such a case, has other contents now, so it loads as a copy.

**`older-numbers`.** An `Enumeration`'s value that 0.3.0 saved goes by its id until the migration to [format 3](../record-and-compare.md) saves it again. One that is in no static field, as in Scala 2.12, is refused at its save. A case with parameters is a numbered class.

Statics are not saved. So where the values are in static fields, what 0.3.0 saved need not have their names, and no general fix is possible from it.

**Tried for Scala 2.12, and undone.** There the names are stored: a value brings along a copy of its `Enumeration`, whose instance fields hold the values. I resolved each value by the field that holds it, and ran
the codec on classes of Scala 2.12.20. The two form a cycle, so the `Enumeration` is resolved to today's before the value that led to it, which then finds no field and keeps its id.
After two values had changed places, `List(Paid, Open)` loaded as `List(Open, Open)`, and a `HashMap` with both as keys was refused.
A fix is possible, but must find all names in a pass of its own before anything is resolved, or write these values by name, which changes what is stored.

Of the edits that I tried without that change, only a new order gave a wrong value. After a value was renamed or added, even at the end, the codec refused the copy, since the new field's initialiser changes saved data or it looks like a rename.
With Scala 2.13.15 it refused an added value too, if the values were declared in a superclass of the `object`.
