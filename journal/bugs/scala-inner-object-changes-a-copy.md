# A Scala inner object changed a copy of its outer object's part

**Find:** `polyglot/02`, by a model's test.

**How it showed.** `dock.collect { case plan => seen += plan }` returned, and `seen` was empty. So it was with an anonymous or an inner class.

**Cause.** The weaver knew an outer object only in a field `this$N`. Scala's is `$outer`. Kotlin's is `$this_run` in a class that is made inside `run { }`, which lost its write too.

**Fix.** `OuterPath` takes the names from `Captures`. Scala's field may be private, so a path through another class uses that class's getter.

**Wrong guess.** That the path was all that Kotlin's class lacked. `PartsOfSelf` had its own list of names.

**Tests.** `ScalaCallbacks.cases`, `anonymousClass`, `innerClass` and `lambdaInAnInnerClass`, and `KotlinCallbacks.oldClassMadeInInlinedCode`. All failed before. `innerData` keeps a returned inner object changeable.

**Cost.** Scala's inner classes get the prologue that Java's have.
