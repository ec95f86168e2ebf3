package dev.weft.thread.records;

import dev.weft.model.Records;
import dev.weft.model.Stamp;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the links of a set, nearest first, and copies each open record once. A link's bytes are pruned in one pass. One
 * instance serves a node, and holds what its last walk found until the next begins.
 */
final class SetWalk {
    /** A bound that every set is within. */
    static final int UNBOUNDED = Integer.MAX_VALUE;

    /** A walk gives up after one step for this many bytes of its bound, so saved links and duplicates cannot make it long. */
    private static final int BYTES_PER_STEP = 2;

    private static final int ROOM = 64;
    private static final int SHORT_CHAIN = 4;
    private static final int KEPT_BYTES = 16 * RecordSets.LARGE_BOUND;

    private final KnownRecords known;
    private final TermLogs logs;
    private final MetRecords met = new MetRecords();
    private long number;
    private long steps;
    private RecordSet[] links = new RecordSet[ROOM];
    private int linkCount;
    private boolean mayRepeat;

    private Out found = new Out();
    private long highestRound;

    /** The record that took the last walk over its bound. The stamp is 0 if none did. */
    private int excessShard;

    private long excessStamp;

    /** A record whose home is a log of this node. */
    record AtHome(TermLog log, long stamp) {}

    SetWalk(KnownRecords known, TermLogs logs) {
        this.known = known;
        this.logs = logs;
    }

    /** Lets go of what earlier walks have left. */
    void tidy() {
        links = new RecordSet[ROOM];
        found = found.array().length > KEPT_BYTES ? new Out() : found;
    }

    /** The links and records that all walks so far have looked at. */
    long steps() {
        return steps;
    }

    /**
     * Finds the set's open records, but for those that the log is known to have. False if they take more than the bound, and
     * then only some are found.
     */
    boolean collect(RecordSet set, @Nullable TermLog log, int bound) {
        beginToCollect(set);
        return run(log, bound, bound == UNBOUNDED ? Long.MAX_VALUE : steps + bound / BYTES_PER_STEP);
    }

    /** Finds those records, open or not, and their open ancestors. */
    void collectWithAncestors(List<OwnWrite> writes) {
        beginToCollect(RecordSet.NONE);
        mayRepeat = true;
        met.clear();
        for (OwnWrite write : writes) {
            add(write);
            if (write.isEmpty() || known.placeOf(write.records, 0) == KnownRecords.SAVED) {
                var _ = met.add(write.home.shard, write.stamp);
                take(write);
            }
        }
        var _ = run(null, UNBOUNDED, Long.MAX_VALUE);
    }

    /** It stops at the first open record, and gives false for a very long chain. A set that it finds saved is emptied. */
    boolean isSaved(RecordSet set) {
        if (set.isEmpty()) {
            return true;
        }
        beginToCollect(set);
        return run(null, 0, steps + RecordSets.LARGE_BOUND / BYTES_PER_STEP);
    }

    /** Empties the set and every link behind it. That happens to a link only once, so it costs no more than making them. */
    void markSaved(RecordSet set) {
        if (set.isEmpty()) {
            return;
        }
        begin(set);
        for (int i = 0; i < linkCount; i++) {
            RecordSet link = links[i];
            byte[] records = link.records;
            steps += 1 + known.setPlace(records, link.start, records.length, KnownRecords.SAVED);
            add(link.first);
            add(link.second);
            link.clear();
        }
    }

    /** The log of this node that the set was last written to, if that is among its nearest links. */
    @Nullable
    TermLog nearestLog(RecordSet set) {
        begin(set);
        for (int i = 0; i < Math.min(linkCount, ROOM); i++) {
            RecordSet link = links[i];
            if (link.keptIn != null && link.keptIn.isLive() && !(link instanceof OwnWrite)) {
                return link.keptIn;
            }
            byte[] records = link.records;
            for (int at = link.start; at < records.length; at += Records.length(records, at)) {
                steps++;
                TermLog home = logs.homeOf(Records.shard(records, at), Records.stamp(records, at));
                if (home != null && known.placeOf(records, at) != KnownRecords.SAVED) {
                    return home;
                }
            }
            add(link.first);
            add(link.second);
        }
        return null;
    }

    private void begin(RecordSet set) {
        number++;
        linkCount = 0;
        add(set);
    }

    private void beginToCollect(RecordSet set) {
        begin(set);
        found.truncate(0);
        highestRound = 0;
        excessStamp = 0;
        mayRepeat = !isChain(set);
        if (mayRepeat) {
            met.clear();
        }
    }

    /** Whether it is a few writes in a row, after at most one arrival. That came before them, so no record is in two of the links. */
    private static boolean isChain(RecordSet set) {
        RecordSet link = set;
        for (int i = 0; i < SHORT_CHAIN && link.first != null && link.second == null; i++) {
            link = link.first;
        }
        return link.first == null;
    }

    private boolean run(@Nullable TermLog log, int bound, long lastStep) {
        for (int i = 0; i < linkCount; i++) {
            RecordSet link = links[i];
            if (++steps > lastStep) {
                return false;
            }
            if (log != null && link.keptIn == log) {
                continue;
            }
            if (link instanceof OwnWrite write) {
                // A write stands for all behind it, since its home has those before it.
                int place = write.home == log ? KnownRecords.SAVED : known.placeOf(write.records, 0);
                if (place == KnownRecords.SAVED) {
                    continue;
                }
                if ((log == null || place != log.id) && !takeWithin(write, bound)) {
                    return false;
                }
            } else if (link.first == null && !takeOpen(link.records, link.start, log, bound)) {
                return false;
            }
            add(link.first);
            add(link.second);
        }
        if (log == null && found.size() == 0 && linkCount > 0) {
            markSaved(links[0]);
        }
        return true;
    }

    private boolean takeWithin(OwnWrite write, int bound) {
        steps++;
        if (mayRepeat && !met.add(write.home.shard, write.stamp)) {
            return true;
        }
        if (write.length() > bound - found.size()) {
            excessShard = write.home.shard;
            excessStamp = write.stamp;
            return false;
        }
        take(write);
        return true;
    }

    private void take(OwnWrite write) {
        write.appendTo(found);
        highestRound = Math.max(highestRound, write.roundNumber());
    }

    /** Records that stay next to each other are copied together. */
    private boolean takeOpen(byte[] set, int start, @Nullable TermLog log, int bound) {
        KnownRecords places = known;
        int logsPlace = log == null ? KnownRecords.SAVED : log.id;
        int logsShard = log == null ? -1 : log.shard;
        int logsTerm = log == null ? 0 : log.term;
        boolean repeats = mayRepeat;
        int room = bound - found.size();
        long highest = highestRound;
        int looked = 0;
        int from = start;
        int at = start;
        while (at < set.length) {
            long head = Records.knownHead(set, at); // a set is checked when it arrives
            int length = (int) head;
            int shard = Records.shardIn(head);
            long stamp = Records.knownStamp(set, at);
            long round = Records.knownRound(set, at);
            int place = places.placeOf(shard, stamp, round);
            looked++;
            if (place == KnownRecords.SAVED
                    || place == logsPlace
                    || (shard == logsShard && Stamp.term(stamp) == logsTerm)
                    || (repeats && !met.add(shard, stamp))) {
                copy(set, from, at);
                from = at + length;
            } else if (length > room) {
                excessShard = shard;
                excessStamp = stamp;
                break;
            } else {
                room -= length;
                highest = Math.max(highest, round);
            }
            at += length;
        }
        copy(set, from, at);
        highestRound = highest;
        steps += looked;
        return at >= set.length;
    }

    private void copy(byte[] set, int from, int to) {
        if (to > from) {
            found.raw(set, from, to - from);
        }
    }

    private void add(@Nullable RecordSet link) {
        if (link != null && link.visit < number) {
            enqueue(link);
        }
    }

    private void enqueue(RecordSet link) {
        link.visit = number;
        if (linkCount == links.length) {
            links = Arrays.copyOf(links, 2 * linkCount);
        }
        links[linkCount++] = link;
    }

    // The rest is about what the last walk found.

    /** The records, as a set. */
    Out found() {
        return found;
    }

    long highestRound() {
        return highestRound;
    }

    byte[] encode() {
        return found.size() == 0 ? Bytes.NONE : found.toBytes();
    }

    /** The first of them, or else the one that was too many, that is longer than that and has its home here. */
    @Nullable
    AtHome firstAtHome(int longerThan) {
        for (Records records = new Records().over(found.array(), 0, found.size()); records.next(); ) {
            TermLog home = records.length() > longerThan ? logs.homeOf(records.shard(), records.stamp()) : null;
            if (home != null) {
                return new AtHome(home, records.stamp());
            }
        }
        TermLog home = excessStamp == 0 ? null : logs.homeOf(excessShard, excessStamp);
        return home == null ? null : new AtHome(home, excessStamp);
    }

    /** The log has been given them, so it has the whole set. */
    void markKeptIn(TermLog log) {
        for (int i = 0; i < linkCount; i++) {
            links[i].keptIn = log;
        }
        var _ = known.setPlace(found.array(), 0, found.size(), log.id);
    }
}
