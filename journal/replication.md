# Replication: the map names the voters, the copies settle the contents

**Problem.** Save on two of three disks, fail over quickly, and move copies under load, while any one disk may come back old.
`docs/internals/replication.md` has the design. The options below were weighed on paper; only the chosen ones were built.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| How does a copy seal a term? | by applying the view | a stored promise | No disk write in failover, and an old disk could take a promise back |
| How do voters change? | inside the term, under both quorums | a new term | A past term's cut must be final, so writes would have to pause until all were saved |
| Another copy is newer than the new primary's | the controllers name that one | pulling from it | One way of moving records, for one more round trip in the uncommon case |
| A voter dies | drop it at once, then add a copy | replacing it in one step | A power cut during the rebuild would wait for the dead node |
| What does an acknowledgement say? | a stamp for each shard | a count of messages | A copy can refuse one shard's records, and neither end keeps a queue of messages |
| How is a hand-over ordered? | the map first | the old primary stops first | The pause has no controller commit in it |

## What the random test found

Every loss or reuse that it found needed all controllers to restart from old disks. There were 16 failures of all kinds in the first 10,000 seeds.

- **A forgotten change of voters.** The guess was that a record saved under new voters always follows their line in the log. But records
  already in flight were counted under the new quorum, and the primary's slow disk had neither. Now each live voter stores the change first.
- **A term given out twice.** Two copies had the same term's start over different cuts, and one was caught up from the other's tail.
  Now the last write is compared too.
- **A generation given out twice**, which made a failover look like a clean hand-over.
- **`ready` stayed false** with one node left beside a draining one.

The test also asked for the impossible, and was changed: it took the map back together with the disk of the only node that had seen a
later change. It now counts such a map as the one disk that may go back. It also wiped a shard's only copy, which the product rightly refused to serve.

## Does the test bite?

Seeds out of 1,000 that failed with one rule taken out:

| fault put in | failed |
| --- | --- |
| one disk makes a save | 627 |
| the newest copy is the longest | 437 |
| serving before the term's start is saved | 202 |
| a restarted copy counts as intact | 132 |
| a view does not seal | 11 |
| no joint quorum during a move | 0, so it has a scenario of its own, which fails without it |
| serving before the fence is stable | 0, so the test now asserts it |

## The placer at 4,000 nodes

With 32,000 shards the map takes 825 KB, and a machine's loss under 10 KB of changes. At first each event scanned every shard and each
commit recounted all loads. An index by node cut evicting all nodes from 2.6 s to 0.11 s, and a commit from about 25 ms to about 14 ms
(single runs on a busy machine). A commit still looks at every shard, so 4,000 rejoins with a commit each take 15 s.

## The last writes of a lone node

A cluster of one node tells the controllers how far it has saved about every 0.1 s, and refuses a disk that is behind that.
A disk that lacks only later writes is accepted. No check of the disk can close that gap: it is byte for byte the disk of
a node that crashed a moment earlier. Something outside must hear of each write before it is acknowledged.

That was tried, by calling a record saved only once the controllers had committed its stamp. One run each, with one client
incrementing counters, on 6 vCPUs of a busy machine:

| | one thread: p50, p99 | 64 threads, writes a second |
| --- | --- | --- |
| as built | 0.95 ms, 5.7 ms | 20,000 |
| the controllers witness each save | 6.9 ms, 10.9 ms | 4,700 |

Every election would stop all writes too. And it would save nothing: the writes are gone with the only disk, and the node
could only refuse to serve. A witness in the controllers' memory would be faster, but a lone node usually shares their
machine, so the crash that costs its disk takes that memory too. It was dropped; a second node closes the gap.
