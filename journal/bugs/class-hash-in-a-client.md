# A class had another hash code in a JVM with the agent

**Find:** `class-hash-in-a-client` (`embed/07`), by a model's test.

**How it showed.** A node and an embedded client each picked an object by the hash of a record with a `Class` in it, and counted in two objects.

**Cause.** Only `AppLoader` fixed a class's hash. A transformer sees bytes, and never the class.

**Fix.** The JVM adds each new class to a list in its loader, before any other code has it. `JdkLoaders` puts a list there that tells `ClassHashes`. This also covers a plug-in's classes on a node.
A hook in the class's initialiser would come too late, since a class can be hashed first, and to add one changes a default `serialVersionUID`.

**Test.** `PlainClientsTest.aClassHasTheHashCodeThatItHasOnTheNodes`.

**Cost.** One more private name of the JDK's, and a map's entry while a class is being defined.
