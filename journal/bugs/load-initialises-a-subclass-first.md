# After a restart, a load began with a library's hidden subclass, and ruined its superclass

Find `planner/10`, by a model's test.

**How it showed.** An object with an `ImmutableList` of Guava's `-android` jar gave `ExceptionInInitializerError` after a plain restart.

**Cause.** The load allocated `RegularImmutableList` first. The JVM ran the initialiser of `ImmutableList` inside that of the subclass, where
`RegularImmutableList.EMPTY` was still null. A supertype that only copies such a constant was left with null, and no error.

**Fix.** `SupertypesFirst` initialises the supertypes from the top. The find named only allocation, but a reader has more ways into a class: a constant that
is saved by name, an enum, and a shared class that a node first meets in a call. An interface with a default method has the same cycle as a superclass.

**Test.** `MisreadingTest.aLoadInitialisesASupertypeBeforeItsSubtype`. All four cases gave a silent null.

**Cost.** One look-up in a `ClassValue` for each object that is read; not measured. A cycle of initialisers that works only if the subclass comes first
now fails on a node, as it does in any program that uses the superclass first.
