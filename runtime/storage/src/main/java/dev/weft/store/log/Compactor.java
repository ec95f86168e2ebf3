package dev.weft.store.log;

import dev.weft.loop.Loop;
import dev.weft.store.Store;
import dev.weft.store.delta.Slice;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the log by appending a snapshot of whichever copy reaches furthest back, so that the oldest files can go.
 *
 * <p>A snapshot misses the processor's cache at every entry, so a busy log is compacted as evenly as its <em>limit</em> allows. The
 * compactor writes the least <em>share</em> of the others' bytes by which each copy has its snapshot in time, in short steps between
 * the loop's other work. While nobody else writes, it goes on with commits of its own.
 */
final class Compactor {
    private static final long LOOK_AGAIN_NANOS = 1_000_000_000;

    private static final int STEP_BYTES = 256 << 10;

    /** The limit is three times the live data, and as much again up to this many files, whose size follows the rate of writing. */
    private static final int HEADROOM_SEGMENTS = 32;

    /** Less would save little, and leave a longer log for a restart to read. */
    private static final double LEAST_SHARE = 0.5;

    private static final double MOST_SHARE = 2;

    /** Compaction begins early if it would need more than this. Copies that were filled together are all due together. */
    private static final double EARLY_SHARE = 0.6;

    /** An overloaded loop puts compaction off until it needs this much. */
    private static final double PRESSING_SHARE = 1;

    /** The longest time between chunks. */
    private static final long REST_NANOS = 250_000_000;

    private final Loop loop;
    private final Copies copies;
    private final Log log;
    private final Contents contents;
    private final int chunkBytes;

    private final Out chunk = new Out(0);

    private @Nullable Snapshot snapshot;

    /** After finding nothing to do, it does not look again before this position or this time. */
    private long quietUntil;

    private long quietUntilNanos;

    /** The log position after this class's last record. All that follows is others'. */
    private long seen;

    private long creditBytes;
    private boolean stepDue;
    private boolean resting;

    private double neededShare;

    /** The log position from which that is out of date. */
    private long planAgainAt;

    /** What the present snapshot has written. */
    private long snapshotBytes;

    private record Snapshot(int shard, CopyState copy, Store.Scan scan, long base) {}

    Compactor(Loop loop, Copies copies, Contents contents, int chunkBytes) {
        this.loop = loop;
        this.copies = copies;
        this.log = copies.log;
        this.contents = contents;
        this.chunkBytes = chunkBytes;
        this.seen = log.appended();
    }

    void committed() {
        long others = log.appended() - seen;
        seen = log.appended();
        if (seen < quietUntil && loop.nanoTime() - quietUntilNanos < 0) {
            return;
        }
        if (seen >= planAgainAt) {
            neededShare = neededShare();
            planAgainAt = seen + chunkBytes;
        }
        creditBytes = Math.max(creditBytes, -chunkBytes) + (long) (others * share());
        if (others == 0) {
            stepAndCommit();
        } else if (creditBytes < 0) {
            rest();
        } else if (!stepDue) {
            step();
        }
    }

    private double share() {
        boolean yields = neededShare < PRESSING_SHARE && loop.isOverloaded();
        return yields ? 0 : Math.clamp(neededShare, LEAST_SHARE, MOST_SHARE);
    }

    /** The others may stop writing, and then no commit would come. */
    private void rest() {
        if (!resting) {
            resting = true;
            loop.schedule(REST_NANOS, () -> {
                resting = false;
                stepAndCommit();
            });
        }
    }

    private void stepAndCommit() {
        if (!stepDue) {
            step();
        }
        log.commit(false);
        log.awaitCommits();
    }

    private void step() {
        stepDue = false;
        long limit = log.appended() + STEP_BYTES;
        do {
            advance();
        } while (owesMore() && log.appended() < limit);
        if (owesMore()) {
            stepDue = true;
            loop.schedule(0, this::step); // a posted task would run in the same hold of the lock
        }
    }

    /** Until a copy's snapshot ends, the log reaches back to that copy's base. By then all older copies have had theirs. */
    private double neededShare() {
        long floor = contents.floor(log.appended());
        long image = contents.imageBytes();
        long file = log.segments.segmentSize();
        long limit = 3 * image + Math.min(image, HEADROOM_SEGMENTS * file) + 3 * file;
        long room = limit - log.segments.closedFileBytesAfter(floor);
        List<CopyState> oldestFirst = new ArrayList<>(contents.copies().values());
        oldestFirst.sort(Comparator.comparingLong(copy -> copy.base));
        long due = snapshot == null ? 0 : -snapshotBytes;
        double most = 0;
        for (CopyState copy : oldestFirst) {
            due += copy.imageBytes();
            most = Math.max(most, (double) due / Math.max(1, room + (copy.base - floor) - due));
        }
        return most;
    }

    private boolean owesMore() {
        return creditBytes > 0 && log.failure() == null && !log.full();
    }

    private void advance() {
        copies.passOn(); // a chunk must follow every record that it reflects

        long before = log.appended();
        if (snapshot != null && contents.copies().get(snapshot.shard) != snapshot.copy) {
            snapshot = null;
        }
        if (snapshot == null) {
            snapshot = maybeBegin();
        }
        if (snapshot == null) {
            creditBytes = 0;
            quietUntil = log.appended() + chunkBytes;
            quietUntilNanos = loop.nanoTime() + LOOK_AGAIN_NANOS;
        } else if (!writeChunk(snapshot)) {
            snapshot = null;
        }
        seen += log.appended() - before;
        creditBytes -= log.appended() - before;
    }

    private @Nullable Snapshot maybeBegin() {
        long floor = contents.floor(log.appended());
        long image = contents.imageBytes();
        long length = log.segments.closedBytesAfter(floor) - 3 * log.segments.segmentSize();
        if (length <= (neededShare > EARLY_SHARE ? image * 4 / 3 : image * 7 / 4)) {
            return null;
        }
        if (contents.metaBase() == floor) {
            contents.setMeta(contents.meta(), log.append(RecordType.NODE_META, 0, Slice.of(contents.meta())));
            return maybeBegin();
        }
        for (var entry : contents.copies().entrySet()) {
            CopyState copy = entry.getValue();
            if (copy.base == floor) {
                long base = log.append(RecordType.SNAPSHOT, entry.getKey(), Slice.of(Bytes.NONE));
                snapshotBytes = 0;
                return new Snapshot(entry.getKey(), copy, copy.scan(), base);
            }
        }
        // A staged copy is the oldest, and must end first.
        return null;
    }

    /** False if it was the last. */
    private boolean writeChunk(Snapshot running) {
        chunk.truncate(0);
        boolean more = running.scan.next(chunk, chunkBytes);
        log.append(RecordType.SNAPSHOT_CHUNK, running.shard, Slice.of(chunk));
        snapshotBytes += chunk.size();
        if (!more) {
            log.append(RecordType.SNAPSHOT_END, running.shard, Slice.of(running.copy.meta));
            contents.rebase(running.copy, running.base);
        }
        return more;
    }
}
