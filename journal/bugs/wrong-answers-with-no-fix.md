# Six wrong answers that no rule closes

Each has two runs that look the same to the runtime and need opposite answers. These are arguments; nothing was built for them.

**`constructor-runs-twice`.** A constructor calls another object, and its node is lost before the reply. In one run the call was saved, and in another it never arrived. To run the constructor again repeats the call in the first.
Not to run it leaves no object in either. A transaction around each constructor would join the two, but would hold the callee's monitor until the constructor ends, and refuse a callee that is not `synchronized`.

**`added-to-string`.** An older client's class has no `toString`. If the owner's has none either, the text needs no call, and printing a handle must not make its object or fail with its node. The client cannot tell without asking.

**`constant-with-an-array`.** State holds a library's constant with an array in it. In one run nobody writes the array, and the loaded value should be the constant. In another somebody does after the load, and it must be a saved part. The load comes first.

**`transients-in-a-full-heap`.** A part's transient field is a cache in one program and data in another, and the heap is full in both. To keep every such object ends the node, which loses those fields too.

**`hook-sees-an-old-order`.** The order needs a key's answer, the key needs its load to end, and that load runs the hook which reads the order. One of the three must go first. To refuse the load would lock out every object of the cycle, with no way to repair one.

**`load-makes-a-deleted-key`.** A `Set.of` is laid out by its keys' hashes, anew in each JVM, and a deleted key can give its hash only by being made. A save could record the hashes only by calling each key at each release.
To refuse the load would lock out the only object that can drop the key.
