# A budget for a node's memory

**Problem.** Nothing refused a write. Three nodes with heaps of 256 MB all ended at 243 MB of objects of 3 KB, just after `weft status` had said ready, and again after a restart.
They now refuse at over 210 MB, and restart. All figures are single runs on three cores.

## Who refuses

A backup may be fuller than its primary, and must apply every record.

| option | outcome |
| --- | --- |
| A full backup refuses records | Dropped on paper. Deletes would not reach it either, and two such backups would stop the shard |
| A condition of the node in the shard map | Dropped on paper. It needs the controllers and a stored format, and a flag cannot say whether 100 MB more would fit |
| Each node reports its room to the primaries | Kept. There is no report above 256 MB, and a growing write costs one volatile read |

Reports are a little old, and several primaries use the same room. The last tenth of the budget takes that up. Nothing guarantees it, if objects are large beside the heap or a backup is paused.

The first version checked a state once its kind of save had returned it. Reading the code showed that this would lose writes: by then other calls' changes are marked as saved, so the undoing
would have spared those calls. The check follows the encoding at once, where a state that cannot be saved is refused too. The writes that a dead call leaves, and those of a load, are never refused.

## What else is in the heap

The first version took the application's own data to be the least that the last four collections had left. Under writes of 20 KB those readings were 75 to 131 MB, against 31 MB after a restart,
and writes stopped at 94 and 107 MB. Now only the least of 15 to 30 s is believed. Staged copies do not count against writes, or a half full node would refuse them while it caught up.

Counting arrays by their length was wrong too. One of 2 MB and a header takes two regions, and nodes ended with half of their room seemingly left.

At first a staged section was not counted until all of it had come, and with large values one section is a whole shard. No test yet fails without the extra room of the first staged copy.

## Arguments

A caller keeps its copy until the call returns, so it must bound its own. It encodes first, and drops the copy if it has to wait. Small calls therefore never wait, and a waiter's `writeObject` runs twice.

No order of waiting is free of deadlock, since the open calls may wait for any later one. Holders go ahead, and 30 s without a return end in a refusal. An owner only refuses:
to make a call wait there, it would have to keep the bytes.

The room was at first a fifth of the heap, and twice that inside a call. With 48 threads that each sent their own array of 1 MB from a heap of 256 MB, the sender sometimes ran out of memory.
By arithmetic, each array and each copy takes a region of 2 MB, so they filled 192 MB while the heap looked under half full, and so never tight. An eighth did not mend that.
The collector's log then showed allocations failing in the first burst, with 171 to 180 MB in use, and one of them was of 2 MB: the bytes after the array had doubled each encoder's buffer,
which then needed two free regions in a row. The buffer now leaves a little room after a large value. The room is always a sixteenth, since the heap looks tight only once the burst is over.
