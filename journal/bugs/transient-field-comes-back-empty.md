# A transient field that a constructor had filled came back empty

Find `connect4/07`. A model's test found it.

**How it showed.** A transient map that a constructor filled was empty after a load, with no refusal: by `computeIfAbsent`, through a getter, or through a helper that
checked first; and by nearly any statement of Kotlin or Scala. A transient field of a Scala trait was null or zero.

**Cause.** A fill was only seen as a field read followed by a call on exactly the field's type, with one of a few names. Any helper that looked something up passed for a cache's.
A trait's initialisers are in `$init$`, which calls setters and was not followed.

**Fix.** For containers, the value is followed through getters, casts and variables, with the names that the three languages use. That refuses unless a method which may run later both
looks into the container, or empties it, and fills it: a cache that a constructor warms up works today. `$init$` counts as a constructor, and its calls of setters as assignments, so
a trait's initialiser runs as a class's does. It is refused if the class replaces the value while it is made.

**Wrong guesses.** That a trait's lambdas link from a nestmate as they are: Scala 3's failed the load, until their handles were made virtual. Only a run with its compiler shows that. And that fields are declared in the order of their initialisers. Scala 2 puts a trait's after the class's own.

**Not built.** Refusing any container that is not empty after the constructor needs no names, but refuses every warmed cache, and needs a hook in each part's constructor.

**Open.** The check still reads code, so it misses a table that is filled by a method like a cache's, an unlisted name, or an object other than a container that is configured through a getter.
`UnnoticedEditsTest.aTransientTableThatAConstructorFillsByAPublicMethod` shows the first.

**Tests.** `RefusalTest.aTransientFieldThatNoCopyWouldGetBackIsRefusedBeforeItIsSaved`, `aConstructorMayWarmUpACacheAndUseScratch`, `MisreadingTest.aTraitsFieldGetsItsInitialisersValue`.

**Cost.** Such classes are refused while the container holds something. Their saved objects still load, with it empty.

**Closed.** The guesses from names are gone. A constructor is [watched as it runs](../transients.md).
