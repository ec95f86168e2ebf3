# Feeds of changes

**Problem.** A live screen or a table in PostgreSQL took over 30 lines of outbox in the application. That cut writes from 7,500 a second to 1,700, and made them wait whenever the database was down.
[The internals](../docs/internals/feeds.md) have the design that was built. The other options below were judged on paper, and not built.

## Choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| finding what has changed | The highest version of each group of about four entries, in each bucket. A write costs two stores | A list in the order of versions: a write would unlink and link an entry, with three cache misses in each of three copies, and all of an older release's entries have one version, so a page could not end among them. One highest version for a bucket: each change would cost a look at 270 entries. An index that the first reader builds: a failover would cost a pass over all objects |
| the order of a pass | The table's hashes, as for a scan. The first pass is then no special case | |
| deletions | Blocks of keys, as ordinary entries. Copying, compaction and leaving memory needed nothing new | An entry of its own kind for each: at 1,000 deletions a second, seven days are 600 million keys in each copy's index |
| whose deletions | Only those of a class that a feed has read in the last 7 days, since no other has a cursor. An application with no feed pays nothing, nor do claims and decisions | All. That was written first, and dropped for its cost to applications that make and delete many objects |
| a deletion's version | The log's newest stamp when it is read | The deletion's own. A key that is made and deleted again between two pages would go back |
| an intent | It shows the state before it. Its replacement is the next change | Asking for the decision, as a scan does. Another node's fault would fail the page, and the two outcomes of one intent would need two versions |
| waiting for changes | The reader asks every 20 or 50 ms | Requests that wait on the nodes. Each write would have to wake them, and a reader would have 4,000 open at once, each of which can bring a page |
| whom a page is asked of | A node | A shard: eight times the calls. Or a node by way of one of its shards: that one's failover would hold up the others |
| the cursor | A stamp for each shard | One time for the cluster. Each shard would have to store which stamp each time had, and a reader that makes a feed for each poll, as over HTTP, would get the last moments again and again |

## What was measured

[The manual](../docs/performance.md#feeds) has the figures at the full rate, where the reader adds about 2% to all processes' CPU. What follows is of the first runs, at a quarter of `peak`'s rate on 60,000 objects and 3 cores.

**The guess was that views would be the cost. It was finding the changes.** With the table's groups alone, the feed took 4.7% of a node's samples, and 60% of that was `Table.changed`.
A group does not know its entries' classes, so the reader of shipments paid about four cache misses for each write to a facility, and a plan has five of those. That cost grows with the rate, while the node's other costs shrink with larger batches.
`RecentKeys` lists a watched class's last keys on the primary, and took the share to 2.3%. The table still serves a reader that is behind, and the first page after a failover. Groups for each class were not built: they would multiply the buckets' memory.

The reader's process took 0.10 cores of 1.9. In its profile a third was the JIT, and about a fifth the 100 probes a second. By the processes' own times, three windows with a reader took 1.99, 2.02 and 2.07 cores,
and the three after it 1.96, 1.81 and 1.72. So those times showed nothing; windows that take turns do.

The table still looks at one number for each bucket, so a part of its cost follows the objects: one look for about 270.

At 700 plans a second, a reader agreed with a scan at the end after a roll of every process, and in another run after a node's kill and restart. Its p99 was 1.3 to 3.2 s during the roll, as was that of the plans, since a probe's lag includes its write.

## At 4,000 nodes

With 32,000 shards, a cursor has 32,000 positions. `FeedCursorTest` bounds it at 256 KB of text with a billion writes in each shard, and at 1 MB with every shard in the middle of a pass. That fits a file, a column and a request's body, but no URL.
So `/v1/changes` also takes it by `POST`. Raising the limit on URLs would have let strangers send as much, and proxies would still refuse it.

A reader that has caught up makes 2,000 calls a second, so each node gets one every 2 s, and the lag is up to 2 s. It has at most 64 pages on their way, and it connects to every node. A node writes one small entry for each shard and hour while it is read.
No controller is asked. None of this has run on more than eight nodes.

## Each rule against each event

A cell says why the rule holds, and names its test. A dash means that the event cannot touch that rule. `check` is the rule FEED of `weft check`, which every test under load requires.

| event | 1, 2: each last state, and deletions | 3: versions rise | 4: only what is saved | 5, 6: cursors | 7: no poll fails |
| --- | --- | --- | --- | --- | --- |
| a failover | A rescued record lies above the cut. A rescued deletion is noted again: `DeletionLogTest`, `FeedFaultsTest`, `check` with `lost-tail` | Terms rise: the same | A page waits for its shard's own log: `FeedFaultsTest`, with both backups paused | Places and versions are the same in each copy: `TableTest`, `FeedFaultsTest` | A failed page is asked for again: `FeedFaultsTest`, with a paused node |
| a move, a drain, a roll | The next primary has the notes and the followed classes: `FeedFaultsTest`, `check` with `roll` | as for a failover | A read whose term ends first is dropped | as for a failover | A node says which shards it does not serve |
| a loan | The primary's table has each acknowledged write: `FeedFaultsTest` | The primary gives the stamps | as for a failover | – | No page goes to the borrower |
| an open or undone hold | Nothing is written | – | `FeedTest`; `check`, by a cell's holder | – | No monitor is taken: `FeedTest` |
| a transaction | An intent can cover a state or a deletion that was not yet shown: `FeedTest`. One that a fault leaves is swept: `FeedFaultsTest`, `check` | An intent's version less one: `FeedTest` | Only the state before it: `FeedTest`, `FeedFaultsTest` | – | No decision is asked for |
| a large state, saved by patches | A patch gives a version, and the table has the whole: `FeedTest`, `TableTest` | the same | Also under an intent: `FeedTest` | A page ends after it: `FeedTest`, with large results | – |
| a deletion, and a key that comes back | `FeedTest`, `DeletionLogTest`, `check` | `FeedTest` | A missing key also waits for its save | Notes expire, and the cursor is refused: `DeletionLogTest`, `InProcessFeedTest` | – |
| an edit of the class, `@RenamedFrom` | The view sees the new class: `FeedToolsTest` | – | – | It names the stored name: `FeedToolsTest` | What a load throws is thrown, or is an `"error"` |
| a state on disk | Its key and version stay in memory, and a page fetches it: `ColdStatesTest` | – | – | – | A page ends where the disk is slow or damaged. A state that no copy can read does fail it: `ColdReadersTest` |
| a restart | `FeedToolsTest` | – | – | `FeedToolsTest` | – |
| a restore | A backup has no notes, and notes do not make a cluster count as used: `FeedToolsTest` | – | Nothing is read while it is under way | Refused: `FeedToolsTest` | – |
| a loss of data | – | – | – | Refused: `FeedToolsTest` | – |
| the data of 0.6.0 | Each entry has the version 1: `FixturesTest`. That upgrade takes a full stop, so no feed meets an older node | Any write is higher | – | No cursor is older | – |
| a cursor that is resumed at each point | Passes are cut at many places while keys change and go: `FeedTest`, `TableTest` | A state is read when it is asked for: `FeedFaultsTest` | – | Each cut or changed text is refused: `FeedCursorTest` | – |

Rule 8, the two tools, is in `FeedToolsTest`.

## What a review found

| bug | cause | cure | test |
| --- | --- | --- | --- |
| A cursor of a cluster whose data folders were all emptied was taken, once the new stamps had passed it. It missed changes and deletions | The ID is in the configuration, and stamps begin again | The cursor has the time at which the first shard was first followed. One for each shard would double its length. So other shards' changes can come before the refusal | `EmptiedClusterFeedTest` |
| A reader never got past a shard whose search found nothing within a page's 100 ms | Such a page gave back the position that it was asked with | It keeps its place, and waits for the save as any pass does | `ShardReaderTest` |
| The example's second reader began from the cursor of before its wait for the lock. If that was null, it missed deletions | PostgreSQL takes the snapshot before the lock | `FOR UPDATE` | `ShipmentsTableTest` |

Two more [silent stalls](bugs/feed-stalls-silently.md) were first seen by reading, and then shown and fixed.
