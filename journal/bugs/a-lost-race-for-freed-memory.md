# A node ran out of memory with a third of its heap live

**How it showed.** Now and then in CI, `MemoryTest` lost a node in `Scratch.finish`, while 48 threads streamed arguments of 1 MB through a heap of 256 MB.

**Cause.** That load fills the free heap with garbage in about 0.1 s, so allocations often wait for the collector: 50 degenerated collections and a full one in 30 s.
Every fifth in a row is a full one. JDK 25's `ShenandoahHeap::allocate_memory` tries once more after a full collection, and then throws, however much that has freed.
A thread that has no core for 0.1 s just then finds the heap full of new garbage.

**Evidence.** After each of 26 forced full collections, the sending node had at most 76 MB live. A program without Weft, with a member's options, 64 MB live and eight threads that allocate 1 MB at a time,
got one `OutOfMemoryError` in 40 full collections, when six of the threads were kept from their core for 0.3 s at a time. It got none in 57 without such stalls. A node itself was not made to fail in this way.

**Wrong guesses.** That `ArgumentRoom` overlooks that such an array takes a whole region of 2 MB; it counts that. That many carriers encode at once, and fill the heap with live buffers; the 76 MB were with 32 processors.
That a low priority is enough to lose the race; with nice 19 beside six busy loops it was not.

**Fix.** `LargeArrays` tries three times, for the buffers, copies and pieces of values and for the arrays that are read from them. `LargeArraysTest` has the rule, but no test has the race.

**Rejected.** A higher `ShenandoahFullGCThreshold`. A request that can never be met ends only after a full collection, so on a busy node it would cause pause after pause.

**Left.** Any other large allocation can still lose that race, the application's own too. A value that cannot fit now costs three full collections before its error.
