# What a review of attempts has found

The probes are in [a patch](../attempts/brief-visit-probes.patch).

## Fixed

- **A write could follow a hold that had seen a later time.** An attempt reads the clock before it is kept, and a hold that changed nothing did not lose it. So a bid could count after another holder had
  found the auction closed. `EndedHolds` now loses such a writer. `KeptAttemptsTest` forces that order, and failed before. The auction probe did not meet it in 400 rounds on the old code.
  The cost is not measured. Neither the simulation nor the mutant `keeps-a-stale-attempt`, which has a second hunk now, was run by hand.
- **A supplier that was given to a log builder ran as no logical thread.** `LOG.atInfo().addArgument(() -> size())` threw `RefusedError` if `size` was synchronized, with or without attempts. See `LogbackLinesTest`.
- **A waiter's string stopped being `==` to the field that it came from.** `String seen = value; wait(); return value != seen;` gave true in 6 of 50 rounds, though nothing assigned `value`. A frame beside an attempt
  could hold a string, and the attempt's body has a new copy of it. Woven code now marks each use of a field that holds an immutable object, and a frame with objects in hand counts as apart only without such marks. See `RestingFramesTest`.
- **A static initialiser in an attempt went on after a save that had failed or timed out,** and could have shown the outside that a call came whose cause was lost. It now waits until the records are saved, or its member is expelled.
  This was found by reading, and no test forces it.
- **`array[i] = other.call()` lost its write,** in 97 of 100 calls and with no fault. A field's array of numbers that was only stored into left no mark of a part in hand. But it is an operand during the call,
  so it counted as apart, and the trial stored into a copy. `FieldSites` now marks it if a call comes between the read and the store. `RandomMethodsTest` finds this too.
  Its first classes had nine fields and found nothing. They were probably over the 512 bytes that a trial allows, and now have three.
- **A variable's identity hash code changed across a call,** in 99 of 100 calls. Its copy now gets the original's.
- **A waiter failed when another thread's hold was undone,** though it had only numbers in hand. An attempt in a hold loads its body from the unsaved state, so the objects of the last save are no longer known.
  `StaleFrames` now spares each unwound frame whose variables are apart. See `RestingFramesTest`.

## Open: a reader beside such a hold

A call without the monitor may enter after such an attempt, and call on with objects in its variables. If the hold is then undone, it can fail though those objects have not changed. With threads it would go on.
This was found by reading, and no test forces it. A cure would carry the last save's `ObjectTable` over to the new body.

## A stall after a restart, probably of the probe's own making

The mixed probe has eight callers on 40 objects, and kills and restarts the nodes in turn. Twice in about 200 restarts `Faults.awaitBalance` did not return until the callers had stopped. No log had a warning.

That wait wants the primaries even within one. But half of the probe's calls go to three objects, and a node beside a [hot shard](../../docs/internals/replication.md#placement) is meant to lead fewer.
`PlacerTest.aNodeThatReturnsBesideAHotShardIsEvenOnlyOnceThatHasCooled` shows that state with 3 nodes and 32 shards. A node that is marked slow or behind would look the same.
Neither stall left its map, so this is not proved. Do not await balance under a skewed load.
