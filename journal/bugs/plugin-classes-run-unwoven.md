# Classes of the application's own loaders ran unwoven

Finds `connect/01` and `connect/07`, by a model's test.

**How it showed.** A plug-in's `synchronized` block on a shared object excluded nobody (200 increments gave 50), and its field writes vanished.

**Cause.** In Weft's own processes only `AppLoader.findClass` wove. The agent skipped nameless classes, hidden ones, and loaders that cannot see the runtime.

**Fix.** Woven code starts `Transformer` as an agent before it first makes a loader or defines a class. A name is taken from the bytes. Hidden classes are woven by a substitute. A class that cannot see the runtime gets a `Guard`, which refuses to lock a shared object or use its fields. A transformer that throws leaves the class as it is, so it returns bytes that do not load.

**Test.** `OtherLoadersTest`, in a client, on a node and under the agent.

**Cost.** A process whose application makes a class loader runs with an agent from then on, which makes each switch of a virtual thread dearer (not measured). Guarded classes pay a call at each `synchronized` block and each use of another package's field.

**Rejected.** Putting the hooks where every loader sees them would weave other agents' classes too, which the runtime itself calls.

**Limits.** A loader that unwoven code makes in a way that `ClassDefining` does not know starts no agent. In a guarded class, `==` compares handles, and a change to a collection in an object's state is as unseen as the JDK's own.
