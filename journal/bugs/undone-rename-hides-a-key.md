# After an undone rename, a set did not find its shared key

**Find:** `atomic/04`, by a model's test.

**How it showed.** A transaction took a shared object out of a `HashSet`, renamed it, added it again and threw. The name was back, and `contains` was false.

**Cause.** A shared key is written by its name in the cluster, so the set compared as unchanged, and kept the hash of the undone name.

**Fix.** A table counts as changed if its nodes' hashes differ from those of the saved copy (`CollectionCodec.hashAlike`), and is then filled afresh.
A key whose transaction is being undone answers that from its committed state (`BodyMaker.peek`).

**Options.** Placing the keys by their saved hashes needs no call, but would hide them all after an edit of `hashCode`. Answering from the committed state throughout a
transaction would give the old hash to a load that comes just after a commit.

A load during the transaction had [the same fault](undone-hash.md).

**Test.** `BesideAnUndoingTest.aSetFindsItsSharedKeyAfterAnUndoneRename`.

**Cost.** An undoing reads the nodes of each table that has such keys.
