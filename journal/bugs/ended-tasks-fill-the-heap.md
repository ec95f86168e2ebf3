# Objects that had once had a task filled the heap

Found by a model's test.

**How it showed.** 1,800 orders each ran one short task, and a node with a heap of 200 MB ended.

**Cause.** A body that had given out a task was kept for good, since the task might still use its parts.

**Fix.** It is kept while there is room. A running task that has a part has a frame, which keeps the object. Any other task fares as after a move: it calls the next body, or is refused the old parts.

**Test.** `EndedTasksTest`.

**Cost.** In a nearly full heap, a task that was handed a part and has not begun can be refused.

**Not built.** Counting the tasks that have yet to run. Nothing reports a task that is cancelled, or a stage whose future never completes, so those objects would still stay for good.
