# News of a task's write left its hold, and the write was then undone

**Finds:** `recheck/24` and `signal-passed-on`, by a model's tests; they are the rest of `state/08`.

**How it showed.** A holder's task wrote a field, and then told of it by a `Weft.start` or a second task, an interrupt, `Weft.delete`, `Collections.addAll` on a static
queue, a static `StringBuffer`, or by constructing another object. Or the holder gave the task's latch to another thread. The outside saw each, and the write went with the hold.
A search for the same mistake added a plain field, array or map that another thread watches with no lock, a method reference to `Phaser.arrive`, a stranger's listener,
a task started in a call on another node, and a result or future that the holder passes on.

**Cause.** A step told only if it was on a list of signals, and only of the writes in the teller's own frames or in frames that had ended.

**Fix.** The default is turned round. Any change that the application's code makes in a task tells, unless its target is a part, or is known to be the hold's
own (`Secrets`): made in the hold, and not stored since where others can get at it. A task speaks for the other tasks' frames too, and goes on speaking while it runs a stranger's closure.
A hand-over to a thread that will not speak for it tells at once, as do an interrupt, a deletion and a construction. A holder tells when it passes on an object that leads to a task's
result, future or thread, or to something that a task has made or changed. If that is a future or a thread, the task tells again at its end.

**What a holder says in its own words is not followed.** `println("booked " + count)` after `future.get()` is as if the holder had made the write itself, and is undone like one. To count
every such step would keep the writes of all tasks whose holder logs or calls another object before it fails, and nothing would be left of "undone with the hold".

**Left.** A plain store from the callback of a sort of a part tells only when the sort has ended, since the list cannot be saved midway (`told-in-a-sort`). Any other signal there is refused, as before.
A library's plain stores, with no lock and nothing volatile, do not count.

**Wrong guesses.** What a class's initialiser made while a holder ran it counted as the hold's own, though it goes into a static. The test caught that. `SeededTest` caught four more:
a task's `true` was the same object as any other that its holder passed on, so a `Boolean` has no news; a handler that was given to the holder's own new thread counted as passed on; one future that was passed on made every task of the hold tell;
and a value that `computeIfAbsent` had only found was searched for news, down into the state.

**Tests.** `DetoursTest`: 17 steps of a task and 13 of a holder, each in a method and in a block; six of them must still be undone. `TellingTasksTest.aWriteStaysIfTheHolderPassesItsTasksSignalOn`.
All failed without the fix. The test there of a task that only reads another object now makes that object first, since to construct one tells.

**Cost.** A task that has written, and then changes an object that a library made, or an argument of its holder's call, keeps its writes and pays a save. Once a holder in a process has started a task, each store and
allocation in the application's code looks up a thread-local, and the tasks' allocations are noted, at most 200,000 in a hold. None of this was timed.
