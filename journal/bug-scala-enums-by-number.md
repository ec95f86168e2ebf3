# Scala's enums still loaded as another case

Find `connect4/05`. A model's test found it.

**How it showed.** After a case was added before it, a saved `Paid` was `Open`, if the enum had a `lazy val` or a `List`, or was an `Enumeration`.

**Cause.** [The first fix](bug-scalas-singletons.md) named only a case that passed for a sentinel, with final fields of plain values. Any other was copied, and its `readResolve` goes by its number.

**Fix.** `ScalaEnums` knows both kinds. Each goes by the name of the static field that declares it, whatever it holds, and an alias in another class does not count. A case that was written in full has its name in it, and is found by that.
A `ValueSet` has only ids, but is saved with its `Enumeration`, whose table now has names. It is refused if those ids have come to mean other values.

**Test.** `ScalaEnumsTest`, on stand-ins. The find's script holds with Scala 3.3.7. Nested enums, parameters, aliases, subclasses of `Val`, keys of maps and an undoing were tried by hand, the `Enumeration`s also with 2.13.17.

**Cost.** Renaming a saved value of an `Enumeration` is refused, as for Java's enums. A state that holds a `ValueSet` or the `Enumeration` itself is refused after any of its values has moved or gone, even one that is not in the set.
A constant that 0.3.0 saved, and that holds such a case, has other contents now, so it loads as a copy.

**Open**, as part of `older-numbers`. An `Enumeration`'s value that 0.3.0 saved has only its id. So has one that is in no static field, as in Scala 2.12. A case with parameters is a numbered class.
