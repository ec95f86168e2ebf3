# Building records that travel with the thread

This was the plan for [the protocol](keep.md), whose words and rule numbers it uses. It is kept for its reasons. The build [left it in places](keep.md#where-the-build-left-the-plan),
and [the manual](../docs/formats.md) has the formats as they are.

## Formats

Numbers are varints. One encoding of a record serves on the wire, in memory and in the log, so passing one on is a copy of bytes.

```
record = length shard term index gap epoch count change     gap = index - after; change is a store.table.Change
set    = record*                                            in any order; it is always sent and stored whole
```

`after` is the index of the key's previous record, even if that is saved as a guest, or the home's saved index if that is higher. In memory a round is `epoch << 28 | count`.
A controller's count is the quarter seconds since it applied its epoch. The leader commits an empty epoch when it reaches 2^27, which takes a year.

| format | version | change |
| --- | --- | --- |
| a node's log | 2 to 3 | Three new kinds of `Change`, each with an empty key; see below. A scan's first chunks hold the guest blocks that the copy had at its start, each with its stamp |
| a shard's cuts | 1 to 2 | A term with no records is listed too, so that rule 8 can tell it from a term that the copy never saw. `lastWrite` passes over those |
| the mark | new, 1 | The key `weft.replay-mark`: a version byte and a stamp. It is among `StoredKeys.MARKS`, so it is in no backup |
| a stored value | the same | A state, and four zero bytes. So no value without versions is written again |
| the shard map | 3 to 4 | `Entry` gains `closed`, `lostAt` and `namedAt`, the epoch of the last clearing that named it under rule 11. Older maps read as closed |
| the controllers' log | 4 to 5 | The view gains `nodeFence`, which older snapshots read as `fenceEpoch`. New commands: `Clear(nodeFence, shards, named)`, void unless that is still the node fence; and `ForgetLosses(epoch)`. Placement ignores all three fields, so old entries replay as before |
| the wire | one higher | `Baggage` and `Interrupt` have a set in place of `Deps`. `LoanWrite` and `LoanWritten` gain one. `Keep(request, shard, set)`, `Kept(request, saved)`, `AskCuts(shard)` and `OldCuts(shard, cuts)` replace `SaveMessages`. A hand-over's note says whether the shard was open |
| messages of controllers | one higher | `Renew` gains pairs of a shard and its claim. `Grant` gains the count, the horizon's round and its excepted shards. `Rescued(serial, nodeFence, owed, read)` is new, and is repeated as `Report` is while any shard is closed. `read` has pairs of a shard and a generation |
| backups, states, timers | the same | |

| kind of `Change` | body | effect on a copy |
| --- | --- | --- |
| `GUESTS` | the set's highest round, and the set | It joins the copy's queue of blocks, unparsed. A guest is no key, since a table operation for each would cost more than the design saves |
| `TRIM` | a stamp | The blocks up to it go. The primary picks those whose rounds the horizon has passed, and first appends their records of excepted shards again. It does so once for each grant, and asks for no flush |
| `OPEN` | changes, each with its length | They are applied in turn, under one stamp. The last sets the mark |

## Old data

An upgrade stops the cluster, so every old term has ended, and every shard starts closed. Each old version is then either saved or void, by the cuts of the shards that it names.

1. A shard with no mark has never been opened by this protocol. Once its log is read, its primary lists the values with a trailer (`refsWithTrailer`), a slice at a time.
2. It asks for the cuts of each shard that they name. Any log that is read answers, closed or not, so no two shards wait for each other. The answer is today's `Shards.saved`, by which a salvaged term is whole.
3. It writes each value again without its versions, after undoing the void ones as `History.without` does. These are private writes.
4. Only then does it open the shard, which writes the mark. The mark survives only with all before it, and cuts are final, so a crash just repeats what is left.

That is the only code that still reads a version. It runs before any object is served, so the migration of states never meets one. Backups have no versions.
Pin it with a fixture that the last release leaves after a power cut under load, and assert that the fixture has both a void version and an open one that is saved.

## Decisions in detail

| matter | decision |
| --- | --- |
| a log's phases | `STARTING`, `READ`, `OPENING`, `SERVING`. It is read once its start is saved, so rescue runs beside the barrier. It reports to the placer, and may hand over, once it is read and the fence is stable. It opens once it is also cleared and `mayOpen` has come |
| what counts as served | `Health`, `isRecovering` and so `Outages` need the shard cleared. The planner, and `salvage`, keep to `Entry.serving` |
| the horizon | Each controller makes its own, and ignores a claim from an epoch that it has not applied. It excepts the shards whose claims have not risen for 2 s, and gives the least claim of the others. With none, the horizon is 0 |
| arrivals | `arrive` is called in the hold of the lock in which the link found the sender to be a member, even if the call then queues or is redirected. Otherwise a fence could miss it. An interrupt that a node only passes on is no exception. One whose set is over 1 KB is sent only after its save |
| a head that returns | Its set replaces the segment's |
| which log saves | The one that the set was last written to here, or else the local one that was last flushed. After the hedge's delay, or if the term ends, another local one, and then the primary of a record's home. The limit of 4 s stays with the thread |
| a record over 16 KB | `save` awaits its home, and copies it only if that term ends. A change of over `Bytes.HUGE` is held by reference until then. So `large-change` pays for no copy |
| a term that ends | Its unsaved write links are encoded as one set and remembered. A link names its log by an object for the term, never by the shard |
| a rescue | One `Keep` for each shard, without duplicates. It has the shard's records, and the whole of each set that arrived with one of them. A congested log refuses `Keep`, unless its shard is closed |
| flushes | Records gather for 200 ms instead of 20, and a return no longer hurries them |
| private writes | They make no record, so they survive only as a prefix of their log. They are for a restore's pages, old versions, and each `FormatMark` but `UNKNOWN`. No thread may follow one that is unsaved |
| `FormatMark.UNKNOWN` | It is an ordinary record, made by `put`. The write of an older state follows that key's set |
| wake-ups, their flag, the tokens' mark, a migrated state | They are ordinary records. Whoever relies on one takes `ofKey`, also if it found the key there already |
| vouchers | They are unchanged. A dead thread's released records are rescued like any others. Its wait for a save is no work for a heartbeat, as today |
| `weft status` | For a closed shard it names the unread logs with their missing machines, or the nodes that have not reported. It gives `weft accept-data-loss`, and says that this loses nothing if the other disks are sound. It lists the shards with `namedAt` |
