package dev.weft.check.judge;

import dev.weft.check.record.Event;
import dev.weft.check.record.Ids;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writes to one cell, pieced together from all that clients were told. If nothing is ever lost, each version has
 * one write whoever saw it, the last version is the sweep's, and the digests agree.
 */
final class CellHistory {
    private final int cell;
    private final Timeline timeline;
    private final Verdict verdict;
    private final BitSet acknowledged = new BitSet();
    /** Pairs of when an operation began and the version that it then saw. */
    private final LongArrayList sightings = new LongArrayList();
    /** By version; 0 where nobody saw it. */
    private final LongArrayList writes = new LongArrayList();
    /** By version, when a client first learned of it. */
    private final LongArrayList toldAt = new LongArrayList();

    private final List<Shown> shown = new ArrayList<>();

    /** A feed gave the cell with that version of its own, as it was after so many writes. */
    private record Shown(long feedsVersion, long count, long write) {}

    private Event.@Nullable Swept swept;
    private boolean lostAny;

    CellHistory(int cell, Timeline timeline, Verdict verdict) {
        this.cell = cell;
        this.timeline = timeline;
        this.verdict = verdict;
    }

    void add(Operation op, Event.Saw saw) {
        sightings.add(op.from());
        sightings.add(saw.version());
        if (saw.version() > 0) {
            told(Math.toIntExact(saw.version()), saw.write(), saw.own(), op.to());
        }
        for (int i = 0; i < saw.journal().length / Event.Saw.ENTRY; i++) {
            told(Math.toIntExact(saw.first() + i), saw.journal()[i * Event.Saw.ENTRY], false, op.to());
        }
    }

    void add(Event.Fed fed) {
        shown.add(new Shown(fed.version(), fed.count(), fed.mark()));
    }

    void add(Event.Swept end) {
        swept = end;
    }

    /** Adds the writes that survived to the set. Returns whether all of them are known. */
    boolean finish(IdSet survivors) {
        judgeFreshness();
        if (swept == null) {
            verdict.violated(Rule.RECORD, () -> "cell " + cell + " was not read at the end");
            return false;
        }
        judgeFeeds(swept);
        long digest = 0;
        boolean complete = swept.version() < Math.max(1, writes.size());
        for (int version = 1; version < writes.size(); version++) {
            long write = writes.getLong(version);
            if (version > swept.version()) {
                if (write != 0) {
                    lost(version, "the cell ended at version " + swept.version());
                }
            } else if (write == 0) {
                complete = false;
            } else {
                digest = Ids.digest(digest, write);
                verdict.tested(Rule.TOLD);
                if (acknowledged.get(version)) {
                    verdict.tested(Rule.P5);
                }
                if (!survivors.add(write)) {
                    verdict.violated(Rule.P5, () -> "write " + Ids.show(write) + " took effect twice in cell " + cell);
                }
            }
        }
        if (!lostAny) {
            verdict.check(Rule.RECORD, complete, () -> "nobody recorded some writes to cell " + cell);
            if (complete && digest != swept.digest()) {
                verdict.violated(
                        Rule.TOLD, () -> "cell " + cell + " ended with other writes than clients were told of");
            }
        }
        return complete;
    }

    /** Each state that any reader was given must be one that survived, and a higher version is never an earlier state. */
    private void judgeFeeds(Event.Swept end) {
        shown.sort(Comparator.comparingLong(Shown::feedsVersion));
        for (int i = 0; i < shown.size(); i++) {
            Shown state = shown.get(i);
            long write = state.count < writes.size() ? writes.getLong((int) state.count) : 0;
            if (state.count > end.version() || (write != 0 && write != state.write)) {
                verdict.violated(
                        Rule.FEED, () -> "a feed gave a state of cell " + cell + " that did not survive: " + state);
            }
            Shown before = shown.get(Math.max(0, i - 1));
            if (before.feedsVersion == state.feedsVersion ? before.count != state.count : before.count > state.count) {
                verdict.violated(Rule.FEED, () -> "feeds gave both " + before + " and " + state + " of cell " + cell);
            }
        }
    }

    private void told(int version, long write, boolean own, long at) {
        if (version >= writes.size()) {
            writes.size(version + 1);
            toldAt.size(version + 1);
        }
        long other = writes.getLong(version);
        if (other != 0 && other != write) {
            // The cell forked. What was told first is what was lost.
            if (at < toldAt.getLong(version)) {
                lost(version, write, own, at, Ids.show(other) + " took its place");
                return;
            }
            lost(version, Ids.show(write) + " took its place");
            acknowledged.clear(version);
        }
        writes.set(version, write);
        toldAt.set(version, other == write ? Math.min(at, toldAt.getLong(version)) : at);
        if (own) {
            acknowledged.set(version);
        }
    }

    /** An operation must see every version that anyone had been told of before it began. */
    private void judgeFreshness() {
        long[] newerToldAt = new long[writes.size() + 1];
        Arrays.fill(newerToldAt, Long.MAX_VALUE);
        for (int version = writes.size() - 1; version > 0; version--) {
            long at = writes.getLong(version) == 0 ? Long.MAX_VALUE : toldAt.getLong(version);
            newerToldAt[version - 1] = Math.min(newerToldAt[version], at);
        }
        for (int i = 0; i < sightings.size() && !lostAny; i += 2) {
            long began = sightings.getLong(i);
            int version = (int) sightings.getLong(i + 1);
            long newerAt = newerToldAt[version];
            if (newerAt < began - timeline.clockError()) {
                verdict.violated(
                        timeline.coveringLossAfter(newerAt),
                        () -> "cell %d showed version %d after %d, though a client knew a later one at %d"
                                .formatted(cell, version, began / 1_000, newerAt / 1_000));
            }
        }
    }

    private void lost(int version, String evidence) {
        lost(version, writes.getLong(version), acknowledged.get(version), toldAt.getLong(version), evidence);
    }

    private void lost(int version, long write, boolean toItsWriter, long at, String evidence) {
        lostAny = true;
        Supplier<String> how = () -> "write %s, version %d of cell %d, was told of at %d, but %s"
                .formatted(Ids.show(write), version, cell, at / 1_000, evidence);
        verdict.violated(Rule.TOLD, how);
        if (toItsWriter) {
            verdict.violated(timeline.coveringLossAfter(at), how);
        }
    }
}
