# A transient field restarts from its initialiser

## The problem

A load runs a transient field's initialiser, and no constructor. So a table that the constructor had filled came back empty after a move.
0.4.0 guessed from the bytecode, by lists of method names, whether a constructor filled a field. It missed a method that looked like a cache's, one with an unusual name,
and a getter of anything but a collection ([the find](bugs/transient-field-comes-back-empty.md)). A wider guess [refused harmless classes](bugs/unfilled-container-is-refused.md).

## The design

Woven code already reports each use of a transient field. While a constructor runs, `Births` notes all that the field leads to at its first use, and compares at the end.
An object whose field differs is refused when it is saved or copied. That replaced about 230 lines of guesses. A constructor that only assigns fields gets no hooks.

A field that an edit has added has no constructor to watch, since its object is saved already. So one that can change is refused if any constructor reads it.

## Rejected

| option | why not |
| --- | --- |
| Refuse any constructor that reads a transient field | It refused two harmless tests: a view of the field, and a setter that fills a buffer only for large values. |
| Ban initialisers, as Java's serialisation ignores them | Documented programs rely on them. With saved lambdas and constants, a ban would have deleted about 3,000 lines. |
| Run the constructor at each load | It has arguments and effects. |

## What the first draft got wrong

These were found by reading it, and are now cases in the scenario `Constructing`.

- It counted a map's kept `entrySet`, and a saved list behind a transient view, as changes to the field.
- It refused an initialiser that registers itself in another field, though a load repeats that.
- It spared a field that was empty at the save, so a constructor could empty what the initialiser had filled.
- It missed a setter that replaces the field's value.

A second reading found that it missed a change by the constructor's task, in a part's own transient field, and inside a `PropertyChangeSupport` or a `StringWriter`.
0.4.0 had refused the second and the third.

## What stays

The comparison does not look past the own fields and arrays of the JDK's other classes outside `java.util`, which may lead to what the whole process shares.
Nor does it count a primitive field that a constructor's helper changes, such as a count of changes, or a saved part's transient field that its holder's constructor fills.
A field that only stores a constructor's argument loads as null: that is how Java programs leave out a service or a listener. Kotlin's default for such a parameter is an argument too.
