# A task's write was lost or undone after others had learnt of it

Finds `state/08`, `review/05` and `leads/05`, each found by a model's test.

**How it showed.** A worker said "done" in a way that was on no list, and its write was gone after a crash. A holder's worker did a
stranger's job, reported it, and the write was undone with the hold. A pool's wrapped worker became the task of whichever holder first used it.

**Cause.** A holder's task never saved, so safety rested on recognising every way in which a job can reach it. Other tasks saved at a list of outputs.

**Why both promises cannot hold.** A task writes, and then sets a volatile flag. If the holder reads the flag, the write should go with the
hold. If a stranger does, it must stay. The task's steps are the same in both runs, and a crash may come before anybody reads. So the
write has to be saved before the flag is set, and the acknowledged write wins.

**Fix.** The question is no longer where a job came from, but whom a task tells. Before any step that is not known to be silent, the
writes of the hold's tasks are saved by the rule for writes without the monitor. Silent are a task's result, the state itself, objects that
the holder has made and nobody else has used, calls that only read other objects, and the holder's own parallel streams. A task stays in
its hold, so it is still stopped by an undoing; one that would tell of a write that is gone gets an error. A thread that a factory makes is in no hold.

A task's store into a volatile field or a concurrent part of the state is saved by the next call that reads the object. Saving at each such
store would cost a save for each step of a counter.

The seeded test caught the first version saving too much: a part's synchronized methods, the views of a read-write lock and field
updaters were taken for signals, though they lead only into the state.

Letting tasks belong to no hold would have deleted 700 lines, but would keep the writes of every executor that a failed holder had waited for.

**Left.** A holder that passes its task's latch or result on before the release (`signal-passed-on`). A task that takes from a queue made
outside the hold leaves the hold, and so outlives it (`task-outlives-its-hold`). Since [only a hold is undone](../only-a-hold-is-undone.md), the first is right and the second is the rule.

**Test.** `TasksWritesTest`.

**Cost.** A holder's task that writes and then logs, takes a library's lock or signals through a static keeps that write when the hold is
undone, and pays a save. If the holder had used the same field, the object is saved whole. A task's calls name their holds, which changes a message of wire version 5.
