# The node's log, format 4

## The problem

A cheaper write path, a feed of changes and cold objects on disk each need a new log. Each format that is released must be read for ever, so there is to be one.
These terms were agreed before any of the three was built. The write path's work fixes the bytes, and describes them in `docs/internals/storage.md`.

## The terms

1. **Frames, seals, salts and files stay as in format 3.** Their crash behaviour is tested, and costs nothing for each write.
2. **A record is one run of bytes with a fixed header,** the same in a thread's set, on the wire and in the log. It is encoded once, and then only copied.
   The header gives its length, kind, shard and stamp without any decoding of the body. An unknown kind is refused.
3. **Each entry has a version: the stamp of the record that last wrote it.** Stamps rise through failovers and moves, so a key's version does. It takes 8 bytes in a cell, and is in snapshots and in the chunks
   that fill a copy. A record needs nothing more, since it has its stamp. An entry from an older format gets the stamp that its copy has on opening, which is never below the true one.
   Copies may so differ in the version of an entry that nobody has written since, and a feed must allow for that.
   If shards come to share a stream of stamps, a shard that changes its stream must still get higher stamps.
4. **An entry in a snapshot has a byte of kind.** One kind is kept for a deletion, with its version and time, and one for a state that is only on disk. Neither is written until the feed and the cold store are.
5. **A snapshot holds whole entries,** which can be read with nothing but their own bytes. A patch applies only to an entry in memory. So a cold state is one read, and a write to it first brings it back.
6. **An entry's class can be told without its value,** from the start of its key. An index by class or by version is derived, and so is no part of the format.
7. **A state's bytes stay those of the value format 3.** However a cell lays them out, it gives exactly what the codec writes. Backups and migrations do not change.
8. **Formats 1 to 3 are read by code that is kept apart,** and are never written. The fixtures of each release must open.

## Amended when it was built

| term | change | why |
| --- | --- | --- |
| 3 | An entry from an older format gets the version 1 in every copy, and not the stamp that its copy had. | Copies then never differ in a version. So a version can name an entry and check a patch, in place of a checksum of the value. No cursor is older than the upgrade, so nothing needs the true stamp |
| 3 | A rescued record gives its own stamp as the version, and not the opening's. | The next rescued record of its key was made against that version |

[The write path](write-path.md) has the measurements.

## The feed

It changes no stored format. [The feed's own file](feed.md) has the reasons.

| need | how |
| --- | --- |
| an order by version | It is derived. Each bucket keeps the highest version of each of 64 groups of its hashes (`Recency`). `Store.Copy.changed` lists a class's keys above a version, in the order of their hashes, and reads no value. So an entry on disk keeps its key and version in memory |
| a place in a pass | A cursor holds a key's hash in the table, which is the same in every copy |
| deletions that are kept | They are ordinary entries of the class `deleted-keys`, each a block of up to 3.5 KB of keys (`DeletedKeys`). Blocks leave memory as any state does. The kind of entry that term 4 keeps for a deletion stays unused |

## Cold states

[Their own file](cold-states.md) has the reasons, and `docs/internals/storage.md` the bytes.

| need | how |
| --- | --- |
| a value on disk | It is whole, in a file of its own kind, with its key, version and checksum |
| knowing which are | Records of the kinds 14 and 15, in items that no other node sees, and entries of kind 2 in snapshots |
| term 5, that a patch applies only in memory | It still does. But a write does not wait for that: the patch is kept beside the stub, also in a snapshot, until the value has been read |
| the feed's order | A stub has its key and version, so `changed` reads no disk |

## Not chosen

| option | why |
| --- | --- |
| A counter in each entry as its version | It gives no order among keys, so a cursor could not be one number for each shard |
| The wall clock as a version | It can go back at a failover |
| One format now, and another for the feed | Each reader stays for ever |
