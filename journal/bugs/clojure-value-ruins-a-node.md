# A Clojure sorted map as an argument left Clojure unusable on its node

**Find:** `polyglot/08`, by a model's test.

**How it showed.** The call gave `ExceptionInInitializerError`, and each later use of Clojure on that node a `NoClassDefFoundError`.

**Cause.** The reader allocated a `PersistentTreeMap` before `RT` was initialised. Their initialisers form a cycle that works only from `RT`, where every Clojure program begins.

**Fix.** `SupertypesFirst` initialises `RT` before a reader first uses a class of `clojure.lang`.

**Not chosen.** A rule for any library. `RT` is no supertype, and its cycle goes through code that it loads by name, so no reading of initialisers shows where to begin.

**Test.** `ClojureValuesTest`, with stand-ins that have the same cycle. It failed before.

**Cost.** A node starts Clojure's runtime at the first of its values, even one that would not have needed it.
