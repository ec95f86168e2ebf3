package dev.weft.thread.records;

import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.replication.Shards;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.message.Inbox;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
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

    private final LocalMember local;
    private final RecordCounts counts = new RecordCounts();
    private final TermLogs logs = new TermLogs();
    private final KnownRecords known = new KnownRecords();
    private final HomeSaves homeSaves = new HomeSaves(known);
    private final SetWalk walk = new SetWalk(known, logs);

    private final Remembered remembered = new Remembered(known, this::shorten);

    private final KeepRequests requests;
    private final Keeper keeper;
    private final FenceSaves fenceSaves;
    private final Rescue rescue;

    private long nextFlushNanos;

    public MemberRecords(LocalMember local) {
        this.local = local;
        nextFlushNanos = local.loop.nanoTime();
        requests = new KeepRequests(local, logs, walk, counts, this::arrive);
        keeper = new Keeper(local, logs, walk, requests, counts);
        fenceSaves = new FenceSaves(local, logs, keeper, this::arrive);
        rescue = new Rescue(local, logs, remembered, known, requests, fenceSaves);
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
        OwnWrite newest = log == null ? null : log.newestOf(ref);
        return newest == null || newest.isEmpty() ? RecordSet.NONE : newest;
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
        boolean isOpen = !set.isEmpty();
        if (isOpen && !walk.collect(set, null, bound)) {
            return false;
        }
        homeSaves.tell(peer, local, to);
        if (isOpen) {
            to.raw(walk.found().array(), 0, walk.found().size());
            flushIfLarge();
        }
        return true;
    }

    private void flushIfLarge() {
        if (walk.found().size() > SMALL_BOUND) {
            flushNearestHome();
        }
    }

    /** That shrinks what the next visitor inherits. A node that only passes the records on would gain nothing by saving them. */
    private void flushNearestHome() {
        SetWalk.AtHome record = local.loop.heldNanos() - nextFlushNanos >= 0 ? walk.firstAtHome(0) : null;
        if (record != null) {
            record.log().hurry(record.stamp());
            nextFlushNanos = local.loop.heldNanos() + UNAWAITED_FLUSH_GAP_NANOS;
        }
    }

    @Override
    public RecordSet arrive(byte[] set) {
        counts.carriedBytes += set.length;
        int start = homeSaves.hear(set);
        long highestRound = 0;
        for (int at = start; at < set.length; ) {
            int end = Records.end(set, at, set.length);
            highestRound = Math.max(highestRound, Records.knownRound(set, at));
            at = end;
        }
        // A record that is known to be saved as a guest has been here before, and is remembered.
        if (known.areSaved(set, start)) {
            return RecordSet.NONE;
        }
        Remembered.Round round = remembered.round(highestRound);
        round.add(set);
        RecordSet link = RecordSet.arrival(round, set, start);
        remembered.watch(link);
        return link;
    }

    @Override
    public boolean follow(int shard, RecordSet set, int bound) {
        return set.isEmpty() || keeper.append(Objects.requireNonNull(logs.of(shard)), set, bound);
    }

    @Override
    public long lastOf(int shard, Ref ref) {
        TermLog log = Objects.requireNonNull(logs.of(shard));
        OwnWrite previous = log.newestOf(ref);
        return previous == null ? log.saved() : previous.stamp;
    }

    @Override
    public RecordSet wrote(Ref ref, byte[] record, byte @Nullable [] value, RecordSet followed) {
        TermLog log = Objects.requireNonNull(logs.of(Records.shard(record, 0)));
        OwnWrite previous = log.newestOf(ref);
        int length = Records.length(record, 0);
        var write = new OwnWrite(
                log,
                ref.hash(),
                remembered.round(Records.round(record, 0)),
                record,
                length > record.length && value != null ? value : Bytes.NONE,
                followed,
                previous == null || previous == followed || previous.isEmpty() ? null : previous);
        log.wrote(write);
        counts.ownBytes += length;
        return write;
    }

    @Override
    public void save(RecordSet set, Runnable whenOver) {
        keeper.save(set, whenOver);
    }

    @Override
    public void whenSavedAtHome(int shard, long stamp, BooleanConsumer saved) {
        TermLog log = logs.homeOf(shard, stamp);
        if (log != null) {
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
        logs.add(new TermLog(local, logs.nextId(), shard, walk, known));
        guests.forEach(set -> remembered.round(Remembered.highestRound(set)).addSaved(set));
        rescue.foundInLog(guests);
        rescue.reviewSoon();
        requests.serveEarly();
    }

    /** See {@link Shards.Listener#saved}. */
    public void saved(int shard) {
        TermLog log = Objects.requireNonNull(logs.of(shard));
        if (log.advance()) {
            homeSaves.saved(shard, log.saved(), local.loop.heldNanos());
        }
    }

    /** See {@link Shards.Listener#ended}. The records that the log has not saved become like any that have arrived. */
    public void ended(int shard) {
        TermLog log = Objects.requireNonNull(logs.of(shard));
        List<OwnWrite> unsaved = log.unsaved();
        if (!unsaved.isEmpty()) {
            walk.collectWithAncestors(unsaved);
            byte[] set = walk.encode();
            remembered.round(walk.highestRound()).add(set);
            rescue.leftByTerm(set);
            fenceSaves.ending(log);
            unsaved.stream().filter(link -> !link.isEmpty()).forEach(remembered::watch);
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
            known.use(local.membership.horizon());
            walk.tidy();
            remembered.forgetBehindHorizon();
            if (!known.horizon().excepted().isEmpty() && keeper.hasReadyLog()) {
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
            if (known.horizon().excepted().contains(log.shard)) {
                log.unsaved().stream()
                        .takeWhile(
                                write -> write.roundNumber() < known.horizon().round())
                        .forEach(this::shorten);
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
