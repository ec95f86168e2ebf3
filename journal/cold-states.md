# States on disk

**Problem.** Every copy of every object was in memory. Nodes with 384 MB refused new objects at 141 MB of data, beside empty disks.
[The design](../docs/internals/storage.md#cold-values) keeps a stub for each value that is in a file.
