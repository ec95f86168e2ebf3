# Work under way ended nodes whose budget had room

Finds `pressure/06`, `atomic/14` and `recovery/06`, by models' tests. The three are fixed. The name stays open for what is left.

| how it showed | cause | fix |
| --- | --- | --- |
| 100 reads of 1 MB at once ended nodes at 62% | Each call kept its object's state and body until its result had left, and nothing bounded such calls | `OpeningRoom`: an incoming call waits before it opens a large object, while those under way have a quarter of what the budget leaves |
| Six transactions of 30 MB ended a node at 51% | A changed object keeps five times its size until its transaction ends | `KeptRoom`: a large transaction is refused its next object while open ones have all that the budget leaves. It cannot wait, since it holds monitors |
| 512 editors ended a node with 9 MB of state | A record of 15 KB became a guest in each of 40 logs, for about a second | `GuestRoom`: what one write may log as guests halves as the node's guests grow. Above that it waits for its saves |

**Tests.** `UncountedMemoryTest` has each, and one in which calls inside wait for one that is kept out.

**Cost.** The refusal is new: in `atomic/14`, two transactions commit and four are refused whole. The waits begin only once such work has a thirty-second of the heap.
An incoming call to a large object takes the loop lock once more. The effect on speed was not measured.

**What failed.** The first `OpeningRoom` let a call go when its method ended, and two of three nodes still ran out of memory. A call refers to its object until its result has left.
Counting slow calls for longer did not help by itself. With half of the room the find held, but the heap still needed a full collection.

**Left.** A call that stays in its object stops counting after 1 to 10 s, since it may be waiting for one that is kept out. So enough of them still fill the heap; `aHundredCallsThatStayInLargeObjects` shows that.
By the code, calls within a node and calls of threads that hold a monitor never wait for room, and a body counts as no larger than its state.
Guests are bounded by their primary's heap, so a backup with a much smaller heap may still get too many.
