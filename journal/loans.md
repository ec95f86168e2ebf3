# Loans that outlive their primary

**Problem.** A moved shard leaves its busy objects on the old node. At first a loan ended with the shard's generation, so
when the new primary failed, the borrower failed threads that no fault had touched: 1,291 in a 30-minute check. The
simulation had no rule against it. With one, 24 of 1,000 seeds failed.

The next primary must know every loan before it opens an object.

| option | why not |
| --- | --- |
| keep the hand-over's note in the shard's log | the borrower cannot know, when it must report, whether that record survives |
| the new primary asks every node | thousands of new connections in the middle of a failover |
| the borrower tells the primary before it reports | a better copy can take over with no new barrier; adding one would change how stored controller logs replay |
| **the report names the shard, and the borrower then claims** | chosen: one more trip to the controllers, and only for such shards |

The list travels as a stuck entry with thread number 0. It needs the same treatment as stuck threads, and so no stored
format changed.

**Hot objects.** A borrowed object was exposed, and its writer kept the monitor until the primary answered, so it took one
write for each round trip and save. An object with thousands of parked frames never goes home, so that limit stayed. Now
one request is in flight for each object, later writes replace the value in the next one, and threads wait for the stamp
as they leave. Sending every write at once was rejected: a refused write, sent again, would overtake a later one.

This also removed a case. A writer that dies no longer leaves the state in doubt, as its request is repeated until taken.
