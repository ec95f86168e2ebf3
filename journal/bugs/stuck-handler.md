# A stuck handler keeps every lock of a lost node

`stuck-handler`. A model found it by reading. Open: the options below were weighed on paper, and none was built.

**How it shows.** A thread's head is lost with its node, and a `finally` further out is stuck in library code. Until that is out, nobody gets any lock of the lost node.

**Cause.** P7 keeps a lock until no part of its thread can run. The survivors see the same messages whether or not the head took one more lock on its node
just before the crash. So either each such lock waits for another member to hear of it, or all must be kept; see [fencing](../fencing.md#monitors-that-were-on-the-lost-node).

| option | verdict |
| --- | --- |
| Give the locks out after a time | It breaks P7 by a guess |
| A parked head sends its list, and takes it back before it goes on | It would pass the test, but not help a call that was running at the crash, or was sent before the eviction |
| The callee tells its caller once, and waits, before it touches a second object | Exact for a call that stays in one object. All others pay a round trip, and still keep every lock |
| The callee tells its caller of each lock, and waits | The whole fix for one lost node. Each nested lock within a node costs a round trip, and a paused caller stops the head. It needs the private locks and the loans too |
| Free what was taken further in than the stuck frame | P1 holds, and it costs nothing. But it weakens P7, which two tests in `CrashTest` hold to |

**Test.** `DeadHoldersTest.aStuckHandlerKeepsNoLockOfALostNodeThatItsThreadNeverTook`.
