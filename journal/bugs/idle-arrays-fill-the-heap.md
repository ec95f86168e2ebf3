# Idle objects with large transient arrays are never dropped

Find `core5/04`, by a model's test. It is open, as `idle-arrays-fill-the-heap`. 0.5.0 has it too.

**How it showed.** Each object's part kept a transient array of 1 MiB. After 192 on a node of 400 MB, every further such call got `OutOfMemoryError`. The node stayed up. Arrays of 200,000 and of 1,950,000 bytes passed.

**Cause,** as the tester guessed it. The collector gives each array two regions, and `HeapUse` sees only about half of that as used. So the heap never counts as nearly full.

**Fix.** None was tried. It was found too late for one to be tested.

**Test.** `LargeTransientsTest` is expected to fail.
