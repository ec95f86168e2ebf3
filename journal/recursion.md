# The depth of woven recursion

**Problem.** A recursive method of a shared class overflowed at about 3,000 frames, against 10,000 or more plain.

**Cause.** The first-tier compiler gives a frame room for all that it inlines, and it inlines the hooks. With only that
compiler and a stack of 1 MB, one method reached 19,671 frames plain and 3,098 woven; interpreted, 8,429 and 7,356.

**Tried.** Forbidding the inlining of every hook gave 4,907. A plain read in recursion's poll took a static method from
7,363 to 13,089, and stayed. A larger stack failed under G1, which refuses to park more than half a region of frames.
Counting the depth and yielding now and then would avoid that, but cost every recursive call, and was not built.

**Chosen.** Nodes and clients use a collector without that limit, and carriers with 4 MB (`weft.stackMegabytes`). A JVM
of the user's own keeps 1 MB, but runs no shared object's methods.
