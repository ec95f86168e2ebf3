# Making objects smaller ended nodes, and the cluster could not start again

A model's test found it (`pressure/02`).

**How it showed.** Cutting 22,000 objects from 5,000 bytes to 3,500 ran two nodes out of direct memory. So did reading their logs.

**Cause.** A value under 4 KB moves from the heap to a cell outside it. Only growth asked for room.

**Fix.** Once the memory outside the heap is 92% used, a value that has no cell yet goes in the heap. The same limit now holds while the log is read.
Each copy decides for itself, so a patch that names a cell by its hash must also find a value in the heap (`Cursor.loadWithKey`). No format changes.

**Cost.** Such a value takes 160 bytes more.

**Test.** `TableTest.valuesThatShrinkStayInTheHeapWhileThereIsNoRoomOutsideIt`.
