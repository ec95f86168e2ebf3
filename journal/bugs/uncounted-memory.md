# Work under way ended nodes whose budget had room

Finds `pressure/06`, `atomic/14` and `recovery/06`, by models' tests. The last two are fixed. The fix of the first was taken back, so the name stays open.

| how it showed | cause | fix |
| --- | --- | --- |
| 100 reads of 1 MB at once ended nodes at 62% | Each call kept its object's state and body until its result had left, and nothing bounded such calls | None. In [`OpeningRoom`](../attempts/opening-room.patch), an incoming call waited before it opened a large object, while those under way had a quarter of what the budget leaves |
| Six transactions of 30 MB ended a node at 51% | A changed object keeps five times its size until its transaction ends | `KeptRoom`: a large transaction is refused its next object while open ones have all that the budget leaves. It cannot wait, since it holds monitors |
| 512 editors ended a node with 9 MB of state | A record of 15 KB became a guest in each of 40 logs, for about a second | `GuestRoom`: what one write may log as guests halves as the node's guests grow. Above that it waits for its saves |

**Tests.** `UncountedMemoryTest` has each.

**Cost.** The refusal is new: in `atomic/14`, two transactions commit and four are refused whole. The waits begin only once such work has a thirty-second of the heap.
Another model found that a heap of 256 MB now refuses a single transaction that changes 20 MB or reads 60 MB. 0.5.0 committed those, and its node ended at 30 MB.

**What failed.** The first `OpeningRoom` let a call go when its method ended, and two of three nodes still ran out of memory. A call refers to its object until its result has left.
Counting slow calls for longer did not help by itself. With half of the room the find held, but the heap still needed a full collection.

That model then broke it (`brim5/01`). With 300 waiters in objects of 100 KB and under a third of the budget in use, a read of an idle object took 28 s and missed its deadline. 0.5.0 took 50 ms.
That needs neither a fault nor a full memory, so the room was taken out.

**Left.** Calls in large objects are not counted. Guests are bounded by their primary's heap, so a backup with a much smaller heap may still get too many.
