package dev.weft.thread.records;

import dev.weft.model.Horizon;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the links of a set, nearest first, and meets each open record once. One instance serves a node, and holds what
 * its last walk found until the next begins.
 */
final class SetWalk {
    /** A bound that every set is within. */
    static final int UNBOUNDED = Integer.MAX_VALUE;

    /** A walk gives up after one step for this many bytes of its bound, so saved links and duplicates cannot make it long. */
    private static final int BYTES_PER_STEP = 2;

    private static final int ROOM = 64;

    private final HomeSaves homeSaves;
    private Horizon horizon = Horizon.NONE;
    private long number;
    private long steps;

    private RecordSet[] links = new RecordSet[ROOM];
    private int linkCount;
    private CarriedRecord[] found = new CarriedRecord[ROOM];
    private int foundCount;
    private long bytes;
    private long highestRound;

    SetWalk(HomeSaves homeSaves) {
        this.homeSaves = homeSaves;
    }

    Horizon horizon() {
        return horizon;
    }

    /** It also lets go of what earlier walks have left in the arrays. */
    void use(Horizon newest) {
        horizon = newest;
        links = new RecordSet[ROOM];
        found = new CarriedRecord[ROOM];
        begin();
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
        begin();
        add(set);
        return run(log, bound, bound == UNBOUNDED ? Long.MAX_VALUE : steps + bound / BYTES_PER_STEP);
    }

    /** Finds those records, open or not, and their open ancestors. */
    void collectWithAncestors(Iterable<OwnRecord> records) {
        begin();
        for (OwnRecord record : records) {
            add(record.link);
            if (record.link.isEmpty() || isSaved(record)) {
                take(record);
            }
        }
        var _ = run(null, UNBOUNDED, Long.MAX_VALUE);
    }

    /** It stops at the first open record, and gives false for a very long chain. A set that it finds saved is emptied. */
    boolean isSaved(RecordSet set) {
        if (set.isEmpty()) {
            return true;
        }
        begin();
        add(set);
        return run(null, 0, steps + RecordSets.LARGE_BOUND / BYTES_PER_STEP);
    }

    /** Empties the set and every link behind it. That happens to a link only once, so it costs no more than making them. */
    void markSaved(RecordSet set) {
        begin();
        add(set);
        emptyAll();
    }

    /** The same for the records up to that stamp. Their links are cold by now, and one walk lets the cache misses overlap. */
    void markSaved(ArrayDeque<OwnRecord> records, long lastStamp) {
        begin();
        for (OwnRecord record : records) {
            if (record.stamp > lastStamp) {
                break;
            }
            add(record.link);
        }
        emptyAll();
    }

    private void emptyAll() {
        for (int i = 0; i < linkCount; i++) {
            RecordSet link = links[i];
            steps += 1 + link.records.length;
            for (CarriedRecord record : link.records) {
                record.markSaved();
            }
            add(link.first);
            add(link.second);
            link.clear();
        }
    }

    /** The log of this node that the set was last written to, if that is among its nearest links. */
    @Nullable
    TermLog nearestLog(RecordSet set) {
        begin();
        add(set);
        for (int i = 0; i < Math.min(linkCount, ROOM); i++) {
            RecordSet link = links[i];
            if (link.keptIn != null && link.keptIn.isLive() && link.written() == null) {
                return link.keptIn;
            }
            for (CarriedRecord record : link.records) {
                steps++;
                if (record.liveHome() != null && !isSaved(record)) {
                    return record.home;
                }
            }
            add(link.first);
            add(link.second);
        }
        return null;
    }

    private boolean isSaved(CarriedRecord record) {
        return record.isSaved(horizon) || homeSaves.covers(record.shard, record.stamp);
    }

    private void begin() {
        number++;
        linkCount = 0;
        foundCount = 0;
        bytes = 0;
        highestRound = 0;
    }

    private boolean run(@Nullable TermLog log, int bound, long lastStep) {
        for (int i = 0; i < linkCount; i++) {
            RecordSet link = links[i];
            if (++steps > lastStep) {
                return false;
            }
            // A write stands for all behind it, since its home has those before it.
            CarriedRecord written = link.written();
            if ((log != null && link.keptIn == log)
                    || (written != null && ((log != null && written.home == log) || isSaved(written)))) {
                continue;
            }
            if (!takeOpen(link.records, log, bound)) {
                return false;
            }
            add(link.first);
            add(link.second);
        }
        if (log == null && foundCount == 0 && linkCount > 0) {
            markSaved(links[0]);
        }
        return true;
    }

    private boolean takeOpen(CarriedRecord[] records, @Nullable TermLog log, int bound) {
        steps += records.length;
        for (CarriedRecord record : records) {
            if (record.visit < number) {
                record.visit = number;
                if (!isSaved(record) && (log == null || (record.keptIn != log && record.home != log))) {
                    take(record);
                    if (bytes > bound) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    private void add(@Nullable RecordSet link) {
        if (link != null && link.visit < number) {
            link.visit = number;
            if (linkCount == links.length) {
                links = Arrays.copyOf(links, 2 * linkCount);
            }
            links[linkCount++] = link;
        }
    }

    private void take(CarriedRecord record) {
        if (foundCount == found.length) {
            found = Arrays.copyOf(found, 2 * foundCount);
        }
        found[foundCount++] = record;
        bytes += record.length;
        highestRound = Math.max(highestRound, record.round);
    }

    // The rest is about what the last walk found.

    List<CarriedRecord> records() {
        return Arrays.asList(found).subList(0, foundCount);
    }

    int bytes() {
        return Math.toIntExact(bytes);
    }

    long highestRound() {
        return highestRound;
    }

    byte[] encode() {
        return foundCount == 0 ? Bytes.NONE : encodeInto(new byte[bytes()]);
    }

    void appendTo(Out to) {
        to.reserve(bytes());
        copyTo(to.array(), to.size());
        to.truncate(to.size() + bytes());
    }

    byte[] encodeInto(byte[] set) {
        copyTo(set, 0);
        return set;
    }

    private void copyTo(byte[] set, int start) {
        int at = start;
        for (int i = 0; i < foundCount; i++) {
            found[i].copyTo(set, at);
            at += found[i].length;
        }
    }

    /** The log has been given them, so it has the whole set. */
    void markKeptIn(TermLog log) {
        for (int i = 0; i < linkCount; i++) {
            links[i].keptIn = log;
        }
        for (int i = 0; i < foundCount; i++) {
            found[i].keptIn = log;
        }
    }
}
