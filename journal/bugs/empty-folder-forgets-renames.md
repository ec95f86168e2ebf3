# A node on an empty folder made a renamed class's objects afresh

A model's review found it; `ClassEvolutionTest` then showed it.

**How it showed.** After `Tally` had become `Counter` without `@RenamedFrom`, the old nodes refused to make a `Counter`. Nodes that were added made blank ones.

**Cause.** Only a node's own file `classes` told it which classes had gone.

**Fix.** Each node sends its list to each node that it meets (`ClassLists`). A name that the receiver lacks is gone for it too, and a class of its own needs a check unless the sender vouches for it.
Asking every shard for its classes at the first construction was the other way. It would have made that call wait for every shard, and refused old classes that happen to have no objects.

**Tests.** `KnownClassesTest`, `ClassEvolutionTest`.

**Cost.** One small message between each two nodes when they first connect. A construction does not wait for it; it is queued ahead of the shards that a new node must get first.
