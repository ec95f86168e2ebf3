# How a log stores guests, and opens

[The protocol](keep.md) has each log store other shards' records, about 23 for each plan on each of three copies. Nearly all are dropped unread within a second.
These choices differ from its first plan. They were made by reasoning, and the options were not timed against each other.

| matter | first plan | built | why |
| --- | --- | --- | --- |
| guests in memory | a queue of blocks | blocks packed into pages of 0.5 to 32 KB | A block costs one copy and no object. A page that a scan has seen is not [reused](turn.md), so the scan holds it as it is while the log trims |
| the opening's entry | the replayed changes | only their stamps | Three records of 100 MB would not fit a message of 256 MB, and the entry must be one. Every copy has the guests already, and one that lacks any now fails loudly |
| the mark | a key | a number beside the guests | Counts, listings, backups and the test for an empty cluster would each have had to skip the key |
| trimming | the threads' layer asks for it | each primary does it as the horizon moves | It needs nothing from above |
| an excepted shard's guests | appended again at each grant | only if at least as much goes | A shard that waits for a machine would have kept an idle cluster writing |
| old undo versions | settled by the threads' layer, with two messages and a call that lets the shard open | settled inside replication | The threads' layer could drop all knowledge of them. The price is that one class of replication knows the old layout of values |

## Wrong guesses

- **Killing every process under load was to leave void versions.** That left none in the first try. Freezing one node half a second earlier left none either, with relays of 12 objects.
  Relays of 48, which flush less often, left three in the fixture.
- **A frame's format was compared with its file's.** A file of format 2 whose first header is damaged would then have been read as format 3, and lost every frame. Recovery now compares only whether frames are sealed.

## Left open

Undoing an old version may bring back a state of an older format, in a shard whose mark says that its migration is done. That state still opens, but is not migrated until the next format.
It needs a power cut during a migration to the present format, so no release's data can have it.
