# News of a task's write left its hold, and the write was then undone

**Finds:** `recheck/24` and `signal-passed-on`, by a model's tests; they are the rest of `state/08`.

**How it showed.** A holder's task wrote a field, and then told of it by a `Weft.start` or a second task, an interrupt, `Weft.delete`, `Collections.addAll` on a static
queue, a static `StringBuffer`, or by constructing another object. Or the holder gave the task's latch to another thread. The outside saw each, and the write went with the hold.
A search for the same mistake added a plain field, array or map that another thread watches with no lock, a method reference to `Phaser.arrive`, a stranger's listener,
a task started in a call on another node, and a result or future that the holder passes on.

**Cause.** A step told only if it was on a list of signals, and only of the writes in the teller's own frames or in frames that had ended.

**Fix.** A task speaks for the other tasks' frames too, and goes on speaking while it runs a stranger's closure. A hand-over to a thread that will not speak for it tells at once, as do an interrupt, a deletion,
a construction, and a method of the JDK's that changes a concurrent collection among its arguments. Method references to `Phaser.arrive` and the like are woven. None of this adds code to a store.

A `StringBuffer` counts as a concurrent object does: a change to one tells, unless the hold has made it or it is a part. Any woven code's `new StringBuffer` is noted for that, since libraries use them as scratch.
Before, a direct `append` never told, and one through `Appendable` always did; `DetoursTest` failed on both. It costs a weak entry for each buffer that a holder or its task makes: a million took 1.03 s in place of 0.14 s, in one run. A task that fills a buffer from before the hold now saves at each change.
So does one that the JDK has made and hands to woven code, as to a subclass of `Format`; the task's writes up to there then outlast a failed hold (`recheck5/04`, by a model's test). That stays open, since the other default loses a write.

**Since then** [only a hold is undone](../only-a-hold-is-undone.md), so a task's write always stays. That closes all of this, and the fix above is gone. The rest of this note is about the earlier rule.

**It left open** `racy-flag`: a plain object that another thread watches, also a `StringWriter`, or a `StringBuffer` that only the JDK's code fills. `signal-passed-on`: a holder that hands its task's latch, buffer, result or future to another thread.
To close that, the holder itself must tell, which is the save in the middle of a hold that broke `recheck3/03`. To tell when the other thread first looks is too late once the hold has been undone.

**Two attempts at those failed.** The first let every change in a task tell unless its target was known to be made in the hold, and had a holder tell when it passed on an object that led to a task's result.
It passed its tests, and a model's test broke it within minutes (`recheck3/01` to `03`, `05` and `06`).
- Most unknown objects are scratch: an argument, a row of a matrix, a list from `groupingBy`. Half of a failed transfer stayed, and a loop of 5,000 turns went from 0.13 s to over 8 s, as it saved at each.
- A tell saves in the middle of a hold. A task that its holder awaited inside `replaceAll` hung, and a holder that had a future in a field was refused.
- The hooks at each store and allocation tripled the code of some methods, which were then refused, and made stores 70 to 150 times slower.

The second let a store tell only if a static that the hold had used led to its target, or the hold had given that away. With it `recheck3/01` to `03` held, and so did the tests of plain objects in statics and of latches, results and futures that were passed on.
It still had a hook at each store, so it was dropped untried against `05` and `06`. A next attempt could put its checks inside the write barrier's present hooks.

**Tests.** `DetoursTest.aWriteStaysIfItsTaskTellsByADetour`: eleven ways that tell and four that must still be undone, each in a method and in a block. Ten of the eleven failed without the fix.
`TellingTasksTest`'s task that only reads another object now has that object made first, since to construct one tells.

**Cost.** A task that has written, and then is the first to use a shared object, keeps its writes and pays a save. So does one that logs while another task of its hold has written.
