# An undoing emptied and refilled live collections, and guessed who had a place in them

**Finds:** `design/01` to `06`, `objects/18`, `atomic/13` and `record/09`, by a model's tests.

**How it showed.** After a transaction threw, a loop sent each job twice (`design/01`, `objects/18`), and an iterator's `remove` was acknowledged and lost (`design/03` to `06`).
A reader found a concurrent map empty (`design/02`). A consumer that the undoing had failed took the item that came back (`atomic/13`). A waiter that held no part failed (`record/09`).

**Cause.** A collection below final fields was cleared and filled again, which gave every element a new node. Marks on fields then chose whom to fail.
A mark says how a frame came by a part, and not what it holds. Tasks and statics have no marks at all.

**Fix.**
- Only the difference is taken back, by the collection's own methods (`Mending`). Whoever has a place in it sees no more than another thread's change, so nobody need know who that is.
- A concurrent queue cannot give an element its old node, and would hand it to a failed consumer. It is replaced if it has lost an element or is full. The old one keeps its claim, so changes to it are refused.
- A frame that has unwound is judged by its saved values (`StaleObjects`), and one whose call site has no mutable value goes on. Any other is judged by all the fields that it has used, and their types (`FieldTypes`).
- Walks are no longer followed from call to call: `passedWalks`, `heldWalks`, `PassedWalks` and `endWalks` are gone.

**Options.** The first design replaced every changed part. It is shorter. But one undone `put` would leave a map in a static stale for good, with no error, and refuse every
task that had captured it. It would also fail a waiter that keeps a final list in a local, which `Rollbacks.aWaiterGoesOnWithTheRestoredState` forbids. It was not built.

**Wrong guesses,** all found by `SeededUndoingTest` within 1,500 cases.
- An `ArrayDeque` seemed to give an element its old slot if it came back at the end that it had left by. After `clear` it does not, and an iterator removed the wrong element. Now only growth at the ends is mended.
- An entry that is still in its map seemed sound. A `TreeMap` fills a removed key's node with the next key, so a waiter read another key's value.
- The walk of saved values followed the weaver's own local for the monitor into the whole runtime, and failed every waiter.

**Bugs of this fix.** A model's test of the first version found `undone/03`, `06` and `07`. The seeded test met the tree in 5 of 100,000 cases.
- Equal elements were taken to have their old nodes, but a hold can take one out and add it again. Now no iterator of a changed queue or plain collection is trusted, and a `TreeMap` is always filled afresh
  (`anElementThatTheHoldAddedAgainDoesNotPassForItsOldNode`, `FieldDiffTest.aTreesEntryIsStaleEvenIfItsKeyWasPutBackAsItWas`). That would have failed every waiter with a stack that has only added its job, so the mark `walked` came back.
- A concurrent map was replaced if a removed key was mutable, which left a static stale (`FieldDiffTest.aConcurrentMapStaysThoughAMutableKeyComesBack`).

**Left open:** [an element that the hold put back](undone-round-trip.md), and [a replaced queue in a static](queue-in-a-static.md).

**Tests.** `SeededUndoingTest`, and in `BesideAnUndoingTest`: `aConsumerThatFailsLeavesTheItemThatComesBack`, `aProducerThatFailsLeavesTheRoomThatComesBack`,
`aWaiterLosesNoWriteToAnElementThatTheHoldTookAndPutBack`, `aConsumerOutlivesTheReplacementOfAPartThatItsQueueCannotHold`, `aConcurrentMapInAStaticNeverLacksASavedKeyAndShowsLaterWrites` and `anIteratorThatCameThroughItsOwnQueueLosesNoRemoval`.

**Cost.** An undoing walks the changed fields once more, and the values of each unwound frame. Neither was timed.
An unwound frame with a place in a `TreeMap` fails even if the undone hold only went through it.
A static that holds a replaced concurrent queue no longer sees later writes, and a task that holds one is refused.
