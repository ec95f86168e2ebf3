# A re-entered method's result was refused, and its writes were saved

Find `chain/04`. A model's test found it.

**How it showed.** A `synchronized` method was called back under its own monitor, polled a queue, and had its result refused. The client got `RefusedError`, and the item was gone.

**Cause.** Only the call that had taken the monitor undid its hold. For the outer method the error was an exception like any other, so its release saved.

**Fix.** The hold notes the refused method's marks. If one of those fields differs from the last save, the next release or `wait` is refused, which undoes the hold (`Saves.requireNoRefusedWrites`).

**Test.** `RefusedReentryTest`, of which two cases fail without the fix. `BesideAHolderTest` had pinned the loss of the two items as right, against the manual. It now expects the refusal, and the items back after a crash.

**Cost.** A holder that catches the first error loses its whole hold, and is told so. No snapshot is taken at a re-entry, so the method's writes cannot be undone alone.

**Not taken.** To refuse without a comparison would also undo a hold that had only called a getter of a `keySet()`. To undo in silence would lose the outer method's acknowledged writes.
