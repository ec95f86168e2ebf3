# After a refused wait, a block's next task spun for ever

Find `core/09`, found by a model's test.

**How it showed.** A client's `synchronized` block caught the refusal of its `wait`, and joined a new task, which never ended.

**Cause.** The undoing listed the hold's fencing token as void, but the hold went on with that token. The owner turned the task's call away,
and the task waited for its holder to hear how the hold had ended.

**Fix.** A hold that goes on after an undoing gets a new token. A call that names a void one is refused by the owner at once.

**Test.** `TasksWritesTest.aBlockCanStartTasksAfterItsWaitWasRefused`.

**Cost.** None.
