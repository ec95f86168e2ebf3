# Building records that travel with the thread

This is the plan for [the protocol](keep.md), whose words and rule numbers it uses. None of it is built, and its interfaces have not been compiled.
Where it is silent, do what the model in `models/keep` does.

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

## Interfaces

All run under the loop lock.

```java
// dev.weft.model
public final class Records {                       // a cursor over a set, and the one codec of records
    public static byte[] encode(int shard, long stamp, long after, long round, Out changeHead, byte[] changeRest);
    public Records over(byte[] set);
    public boolean next();                         // then shard(), stamp(), after(), round(), offset(), length(), changeOffset()
}
public record Horizon(long round, IntSet excepted) { public boolean hasPassed(int shard, long round); }

// dev.weft.replication.Shards gains these. serves(shard) now means open.
boolean isRead(int shard);
long keep(int shard, byte[] set, int length, long highestRound);   // appends GUESTS, and returns its stamp
byte[] lastRecord(long after, long round);         // what write or patch has just made; not called for a private write
long put(int shard, Ref ref, byte[] value);        // as write, but never a delta
long saved(int shard);                             // of the present term; saved(shard, term) stays only for old data
void trim(Horizon horizon);
void mayOpen(int shard);                           // the shard has no old versions
// Shards.Listener gains these. saved(shard) now comes from the reading on.
void read(int shard, List<byte[]> guests);
void ended(int shard);                             // the term is over here, for any reason; comes after handOver

// dev.weft.membership.Membership, View and placement.ShardMap gain these.
long round();                                      // never below the view's epoch
Horizon horizon();
void claimFrom(Supplier<long[]> shardsAndRounds);  // asked at each renewal
void rescued(long nodeFence, IntList owed, IntList readShardsAndGenerations);
long nodeFence();
boolean isClosed(int shard);

// dev.weft.thread.records, just above thread.base. It knows nothing of threads or objects.
public final class RecordSet { public static final RecordSet NONE; }   // a link
public interface RecordSets {
    RecordSet union(RecordSet one, RecordSet other);
    boolean isSaved(RecordSet set);                // a bounded walk; a set that is found saved is cleared
    RecordSet ofKey(int shard, Ref ref);
    byte @Nullable [] encode(RecordSet set, int bound);                // null if it is larger; over 1 KB it starts a save
    RecordSet arrive(byte[] set);                  // remembers it
    boolean follow(int shard, RecordSet set, int bound);               // rule 2; false, with nothing appended, if too much is lacking
    RecordSet wrote(int shard, Ref ref, long stamp, RecordSet followed);
    void save(RecordSet set, Runnable whenSaved);  // rule 3; it tries logs until one saves
    void whenSavedAtHome(int shard, long stamp, BooleanConsumer saved);   // false if the term ends first
}

// dev.weft.thread.resident.ShardWriter: follow, write and wrote in one step. Null means that the set must be saved first.
@Nullable RecordSet write(int shard, Ref ref, byte @Nullable [] state, RecordSet followed);
@Nullable RecordSet patch(int shard, Ref ref, byte[] patch, RecordSet followed);
void writePrivately(int shard, Ref ref, byte @Nullable [] state);
```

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

## Five packages of work

No file is in two. Each package writes a patch in `sim/mutants` for each flaw that it is given, named as in the model's `Flaw`. Package 4 keeps the lists of exports, and `ArchitectureTest`.

### 1. Logs, and old data

- **Files.** All of `runtime/storage`: chiefly `Change`, `Table`, `TableScan`, `TableBuilder`, `Store`, `LogStore`, `CopyState`, `Contents`, `FolderOwner`, `LogFrame`, `Cuts`, `Leader`, `Flusher`, `Replicator` and `Shards`,
  with new `GuestBlocks` and `Opening`. New `model.Records`. `warmup.MemoryShard`, and the simulation's `WatchedShards`. New `thread.migration.OldVersions`, with its two messages and the reading half of `History`.
  `FixturesTest` and its fixtures. The pages on storage, replication and formats.
- **Invariants.** Two copies with one stamp have the same guests, also after a snapshot, a restart or a full copy. An opening is whole or absent. No delta meets a wrong base, whatever the disks do. No value is served with a version.
- **Tests.** `RandomFaultsTest` checks guests as it does values. `andSoDoesWhatTwoOldDisksTook` gives way to package 5's scenario.
- **Flaws.** `COPIES_WITHOUT_GUESTS`, `REPLAYS_BELOW_THE_CUT`, `REPLAYS_BELOW_THE_MARK`, `REPLAYS_ACROSS_A_GAP`, `SALVAGED_TERMS_COUNT_AS_WHOLE`, `EVERY_SUCCESSOR_SERVES`. Keeping a void version must fail the fixture.

### 2. Clearing, and the operator

- **Files.** All of `runtime/cluster` and `controller`: chiefly `Entry`, `Layout`, `Placer`, `Health`, `ShardMap`, `View`, `ClusterView`, `ViewDelta`, `ClusterStatus`, `ToController`, `FromController`, `Membership`, `InertMembership`,
  `MembershipClient`, `ControllerSession`, `PendingRequests`, `ControllerCore`, `Grants`, `AdminDesk`, `Command`, `LogEntry` and `Step`, with new `lease.Horizons` and `lease.Clearing`. New `model.Horizon`. `warmup.MemoryCluster`.
  `StatusCommand`, `AcceptDataLossCommand` and the console's `Overview`. The pages on membership and operations.
- **Invariants.** A shard is cleared only under the node fence that all have reported. No grant has a claim from after its epoch. A shard that is merely closed is never salvaged. Stored logs give the placement that they gave.
  An idle cluster sends no more messages, and a failover takes at most one more epoch.
- **Flaws.** `TRUSTS_STALE_REPORTS`, `SKIPS_UNREAD_LOGS`, `SKIPS_ONE_EPOCH_MORE`, `SETTLED_COUNTS_AS_READ`, `HORIZON_WITHOUT_EXCEPTIONS`, `HORIZON_BEFORE_ITS_VIEW`, `NAMES_ONLY_THE_LOST_LOG`.

### 3. Sets, and rescue

- **Files.** Only the new package `thread.records`: `RecordSet`, `RecordSets` and its implementation, `CarriedRecord`, `SetWalk`, `RecordCache`, `TermLog` (a term's links, keys, waiters and claim), `Remembered`, `Keeper`, `KeepMessages` and `Rescue`.
- **Invariants.** An encoded set has each open ancestor of its records. A record is forgotten only by the horizon or its home's save. A report is true of one moment. A visit makes no more steps with a backlog of 100,000 than with one of 1,000, which a test counts.
  A node at rest remembers nothing.
- **Flaws.** `LOGS_NO_GUESTS`, `KEPT_BEFORE_SAVED`, `CLAIMS_WHILE_CLOSED`, `FORGETS_SAVED_GUESTS`, `SUCCESSOR_IGNORES_GUESTS`, `RESCUES_ONLY_SAVED_RECORDS`, `RESCUES_WITHOUT_ANCESTORS`, `RESCUES_ONLY_AT_FENCES`.

### 4. Threads

- **Files,** under `dev.weft.thread`, with their unit tests and the page on saves:

  | package | changed | deleted |
  | --- | --- | --- |
  | itself | `Wiring`, `ThreadRuntime`, `ShardEvents`, `MemberEvents`, `Ticks`, `CallParts`, `ThreadParts`, `CallingFacade`, `OtherThreads`, `ThreadPolls` | |
  | `causality` | `Causality`; `SaveTracker`, which keeps only a thread's wait and its limit; `RecentWrites`, which keeps only the heat | `Fates`, `FateMessages`, `SaveMessages`, `SaveNotices`, `ExpectedNotices`, `LinkUse`, `LostRecords` |
  | `message`, `change` | `Baggage`, `Interrupt` | `Deps`, `History` |
  | `state` | `SegmentDeps`, `SegmentHead`, `ResidentRecords`, `ResidentObject`, `ResidentBody`, `ResidentSaver`, `FrameMarks`, `SaveWait` | |
  | `call` | `HeadMoves`, `Arrivals`, `IncomingCalls`, `Calls`, `Entries`, `Frames`, `BodyMaker` | |
  | `save` | `Saves`, `UnlockedWrites`, `KeptWrites` | |
  | others | `LocalMember`, `Monitors`, `Interrupts`, `InterruptLog`, `Heartbeats`, `ResidentObjects` | `Repairs` |
- **Invariants.** A segment's set has every open record that its thread has made, seen or followed. Exposed code runs only with a saved set. No call or return to a client has a record. No thread fails of a lost write.
- **Flaws.** `INHERITS_NOTHING`, `HEARS_THE_EVICTED`, `CLIENT_TAKES_RECORDS`, `CLIENT_RELAYS_RECORDS`. The first replaces `no-inherit`; `no-undo` goes, and `no-wait-for-saves` is fitted.

### 5. The other writers, and the judges

- **Files.** In `thread.resident`: `ShardWriter`, `Loans`, `LoanMessages`, `BackupExports`, `FencingTokens` and `StoredKeys`; `VersionSweep` is deleted. `LoanedWrite`, `ResidentLoan`, `BackupOps`, `DirectoryOps`, `WakeUpOps`,
  `SavedStates`, `FormatMark` and `OlderStates`. The rest of `sim`, all of `check`, and the rest of `tests`. The pages on threads, timers and the simulation, and the guarantees.
- **Invariants,** as new classes in `sim.check`. No member holds a record that an open shard lacks. A saved guest's past is on two machines. No released write that a member has seen is undone. At rest no guest is left.
- **Scenarios.** A power cut with one machine missing, and then the command: nothing is lost. Two old disks: no other shard undoes a write. A node that has reported gets a record from one that then dies.
  A paused node wakes after its shard has opened elsewhere. The model meets the last two only once in 1,000 seeds, so script them.
- **Flaws.** `LOGS_GUESTS_LAST`, `LEAVES_BEFORE_THE_STAMP`, `LOAN_WRITE_WITHOUT_SET`, `LOAN_ANSWER_WITHOUT_RECORD`, and a wake-up that is left out of its setter's set.

Zones and transactions are built apart from this. They take rules 10 and 12, with their flaws.

## Order

1. In the first ten minutes each package lands its types above, with nothing calling them.
2. Packages 1, 2 and 3 land as they go, with their unit tests. They change no behaviour while nothing writes a guest and opening does not wait for clearing.
3. Packages 4 and 5 share a branch, since `Deps` and `History` go in one step. Its merge also makes opening wait. Aim for minute 70.
4. Then 1 and 2 run seeds and mutants, 3 and 4 profile `peak`, `plan` and `hot` in turn with the commit before, and 5 runs `weft check --root`.

Measure first what [the design](keep.md#the-cheapest-hot-path) is least sure of: the bytes logged for each plan, and the time for each record on `hot`'s busiest node.
