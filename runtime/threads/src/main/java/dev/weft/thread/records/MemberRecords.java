package dev.weft.thread.records;

import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.replication.Shards;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.message.Inbox;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation's {@link RecordSets}. It holds the package's parts, and passes on to them what happens to the node.
 *
 * <p>Invariant: each record that this node has written, received or found in a log is in its home's {@link TermLog} or in
 * {@link Remembered}, until its home is known to have saved it or the horizon has passed it.
 */
public final class MemberRecords implements RecordSets {
    /** A busy log commits less often than this, and one flush saves most of what the next set would have. */
    private static final long UNAWAITED_FLUSH_GAP_NANOS = 1_000_000;

    private static final int ROOM = 64;

    private final LocalMember local;
    private final RecordCounts counts = new RecordCounts();
    private final TermLogs logs = new TermLogs();
    private final HomeSaves homeSaves = new HomeSaves();
    private final SetWalk walk = new SetWalk(homeSaves);
    private final RecordCache cache = new RecordCache();
    private final Remembered remembered = new Remembered(this::shorten);
    private final Records cursor = new Records();
    private final KeepRequests requests;
    private final Keeper keeper;
    private final FenceSaves fenceSaves;
    private final Rescue rescue;

    private CarriedRecord[] arrived = new CarriedRecord[ROOM];
    private long nextFlushNanos;

    public MemberRecords(LocalMember local) {
        this.local = local;
        nextFlushNanos = local.loop.nanoTime();
        requests = new KeepRequests(local, logs, walk, counts, this::arrive);
        keeper = new Keeper(local, logs, walk, requests, counts);
        fenceSaves = new FenceSaves(local, logs, keeper, this::arrive);
        rescue = new Rescue(local, logs, remembered, walk, requests, fenceSaves);
        local.membership.claimFrom(this::claims);
        rescue.reviewSoon();
    }

    public void register(Inbox inbox) {
        requests.register(inbox);
    }

    @Override
    public boolean isSaved(RecordSet set) {
        return walk.isSaved(set);
    }

    @Override
    public RecordSet ofKey(int shard, Ref ref) {
        TermLog log = logs.of(shard);
        OwnRecord newest = log == null ? null : log.newestOf(ref);
        return newest == null || newest.link.isEmpty() ? RecordSet.NONE : newest.link;
    }

    @Override
    public byte @Nullable [] encode(RecordSet set, int bound) {
        if (!walk.collect(set, null, bound)) {
            return null;
        }
        byte[] encoded = walk.encode();
        flushIfLarge();
        return encoded;
    }

    @Override
    public boolean pack(RecordSet set, int bound, long peer, Out to) {
        if (!walk.collect(set, null, bound)) {
            return false;
        }
        tellSaves(peer, to);
        walk.appendTo(to);
        flushIfLarge();
        return true;
    }

    private void flushIfLarge() {
        if (walk.bytes() > SMALL_BOUND && local.loop.heldNanos() - nextFlushNanos >= 0) {
            flushNearestHome();
        }
    }

    /** That shrinks what the next visitor inherits. A node that only passes the records on would gain nothing by saving them. */
    private void flushNearestHome() {
        for (CarriedRecord record : walk.records()) {
            TermLog home = record.liveHome();
            if (home != null) {
                home.hurry(record.stamp);
                nextFlushNanos = local.loop.heldNanos() + UNAWAITED_FLUSH_GAP_NANOS;
                return;
            }
        }
    }

    void tellSaves(long peer, Out set) {
        long now = local.loop.heldNanos();
        if (homeSaves.hasNews(now) && local.isNode(peer)) {
            homeSaves.tell(peer, now, set);
        }
    }

    @Override
    public RecordSet arrive(byte[] set) {
        return set.length == 0 ? RecordSet.NONE : takeIn(set);
    }

    private RecordSet takeIn(byte[] set) {
        counts.carriedBytes += set.length;
        homeSaves.hear(set);
        boolean hasNews = false;
        long highestRound = 0;
        int count = 0;
        for (cursor.over(set); cursor.next(); ) {
            highestRound = Math.max(highestRound, cursor.round());
            if (homeSaves.covers(cursor.shard(), cursor.stamp())) {
                continue;
            }
            CarriedRecord record = cache.find(cursor.shard(), cursor.stamp(), cursor.round());
            if (record == null) {
                record = unlessSavedAtHome(cursor);
                hasNews |= record != null;
            }
            if (record != null && record.visit != RecordSet.SAVED) {
                arrived = count < arrived.length ? arrived : Arrays.copyOf(arrived, 2 * count);
                arrived[count++] = record;
            }
        }
        if (count == 0) {
            return RecordSet.NONE;
        }
        Remembered.Round round = remembered.round(highestRound);
        if (hasNews) {
            round.add(set);
        }
        RecordSet link = RecordSet.arrival(round, Arrays.copyOf(arrived, count));
        remembered.watch(link);
        return link;
    }

    private @Nullable CarriedRecord unlessSavedAtHome(Records at) {
        TermLog log = logs.of(at.shard());
        TermLog home = log != null && log.term == Stamp.term(at.stamp()) ? log : null;
        if (walk.horizon().hasPassed(at.shard(), at.round()) || (home != null && at.stamp() <= home.saved())) {
            return null;
        }
        var record = new CarriedRecord(at.shard(), at.stamp(), at.round(), home, at.array(), at.offset(), at.length());
        cache.add(record);
        return record;
    }

    @Override
    public boolean follow(int shard, RecordSet set, int bound) {
        return set.isEmpty() || keeper.append(Objects.requireNonNull(logs.of(shard)), set, bound);
    }

    @Override
    public RecordSet wrote(int shard, Ref ref, long stamp, RecordSet followed) {
        TermLog log = Objects.requireNonNull(logs.of(shard));
        Shards shards = local.shards();
        OwnRecord previous = log.newestOf(ref);
        long round = local.membership.round();
        byte[] bytes = shards.lastRecord(previous == null ? log.saved() : previous.stamp, round);
        var record = new OwnRecord(log, ref, stamp, round, bytes, shards.lastRest());
        record.link = RecordSet.write(
                remembered.round(round), record, followed, previous == null ? RecordSet.NONE : previous.link);
        log.wrote(record);
        cache.add(record);
        counts.ownBytes += record.length;
        return record.link;
    }

    @Override
    public void save(RecordSet set, Runnable whenOver) {
        keeper.save(set, whenOver);
    }

    @Override
    public void whenSavedAtHome(int shard, long stamp, BooleanConsumer saved) {
        TermLog log = logs.of(shard);
        if (log != null && log.term == Stamp.term(stamp)) {
            log.whenSaved(stamp, saved);
        } else {
            local.loop.execute(() -> saved.accept(false));
        }
    }

    /** A union may come between a write and {@link #wrote}, so nothing is appended now. */
    private void shorten(RecordSet longChain) {
        if (!walk.isSaved(longChain)) {
            local.loop.execute(() -> keeper.hurry(longChain));
        }
    }

    /** See {@link Shards.Listener#read}. */
    public void read(int shard, List<byte[]> guests) {
        logs.add(new TermLog(local, shard, walk));
        guests.forEach(set -> remembered.round(Remembered.highestRound(set)).addSaved(set));
        rescue.foundInLog(guests);
        rescue.reviewSoon();
        requests.serveEarly();
    }

    /** See {@link Shards.Listener#saved}. */
    public void saved(int shard) {
        TermLog log = Objects.requireNonNull(logs.of(shard));
        int unsaved = log.unsaved().size();
        log.advance();
        if (log.unsaved().size() < unsaved) {
            homeSaves.saved(shard, log.saved(), local.loop.heldNanos());
        }
    }

    /** See {@link Shards.Listener#ended}. The records that the log has not saved become like any that have arrived. */
    public void ended(int shard) {
        TermLog log = Objects.requireNonNull(logs.of(shard));
        if (!log.unsaved().isEmpty()) {
            walk.collectWithAncestors(log.unsaved());
            byte[] set = walk.encode();
            remembered.round(walk.highestRound()).add(set);
            rescue.leftByTerm(set);
            fenceSaves.ending(log);
            log.unsaved().stream()
                    .map(record -> record.link)
                    .filter(link -> !link.isEmpty())
                    .forEach(remembered::watch);
        }
        logs.remove(log);
        log.end();
        rescue.reviewSoon();
    }

    public void viewChanged() {
        homeSaves.forgetPeers();
        requests.viewChanged();
        rescue.reviewSoon();
    }

    /** A horizon passes lost records too, so an incarnation must never use one from after its eviction. */
    public void horizonMoved() {
        if (local.expelled() == null) {
            walk.use(local.membership.horizon());
            arrived = new CarriedRecord[ROOM];
            cursor.over(Bytes.NONE);
            remembered.forgetBehind(walk.horizon());
            if (remembered.isEmpty()) {
                cache.clear();
            }
            if (!walk.horizon().excepted().isEmpty() && keeper.hasReadyLog()) {
                saveOverdue();
            }
        }
    }

    /**
     * An excepted shard may be down for hours. Its open records would travel with every reader for that long, and each set that
     * had one would be remembered. They stop once any log has saved them.
     */
    private void saveOverdue() {
        remembered.forEachOverdue(this::shorten);
        for (TermLog log : logs.all()) {
            if (walk.horizon().excepted().contains(log.shard)) {
                log.unsaved().stream()
                        .takeWhile(record -> record.round < walk.horizon().round())
                        .forEach(record -> shorten(record.link));
            }
        }
    }

    /** A shard that is not open may lack records that are older than any in its log, so it claims nothing. */
    private long[] claims() {
        LongArrayList claims = new LongArrayList();
        for (TermLog log : logs.all()) {
            if (local.serves(log.shard)) {
                claims.add(log.shard);
                claims.add(log.claim());
            }
        }
        return claims.toLongArray();
    }

    public RecordCounts counts() {
        return counts;
    }

    /** The encoded sets that it keeps for a rescue. A node at rest has none. */
    public List<byte[]> remembered() {
        List<byte[]> sets = new ArrayList<>(remembered.sets());
        sets.addAll(remembered.savedSets());
        return sets;
    }

    /** See {@link SetWalk#steps}. */
    long steps() {
        return walk.steps();
    }
}
