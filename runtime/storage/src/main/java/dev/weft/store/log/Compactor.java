package dev.weft.store.log;

import dev.weft.loop.Loop;
import dev.weft.store.Store;
import dev.weft.store.delta.Slice;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the log by appending a snapshot of whichever copy reaches furthest back, so that the oldest files can go.
 *
 * <p>A snapshot misses the processor's cache at every entry, so a busy log gets some <em>headroom</em>. Within that, the compactor
 * writes half as much as the others do. Past it, it writes twice as much and at least one chunk for each commit, in short steps
 * between the loop's other work. While nobody else writes, it goes on with commits of its own.
 */
final class Compactor {
    private static final long LOOK_AGAIN_NANOS = 1_000_000_000;

    private static final int STEP_BYTES = 256 << 10;

    /** The headroom is at most this many files, whose size follows the rate of writing. */
    private static final int HEADROOM_SEGMENTS = 32;

    /** Within the headroom, the longest time between chunks. */
    private static final long REST_NANOS = 250_000_000;

    private final Loop loop;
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

    /** The log position at which the headroom is used up. */
    private long headroomEnd;

    private record Snapshot(int shard, CopyState copy, Store.Scan scan, long base) {}

    Compactor(Loop loop, Log log, Contents contents, int chunkBytes) {
        this.loop = loop;
        this.log = log;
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
        boolean hasHeadroom = seen < headroomEnd;
        creditBytes =
                hasHeadroom ? Math.max(creditBytes, -chunkBytes) + others / 2 : Math.max(creditBytes, 0) + 2 * others;
        if (others == 0) {
            stepAndCommit();
        } else if (hasHeadroom && creditBytes < 0) {
            rest();
        } else if (!stepDue) {
            step();
        }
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
        log.commit();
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

    private boolean owesMore() {
        return creditBytes > 0 && log.failure() == null && !log.full();
    }

    private void advance() {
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
        long excess = log.segments.closedBytesAfter(floor) - image * 7 / 4 - 3 * log.segments.segmentSize();
        if (excess <= 0) {
            return null;
        }
        headroomEnd = log.appended() - excess + Math.min(image, HEADROOM_SEGMENTS * log.segments.segmentSize());
        if (contents.metaBase() == floor) {
            contents.setMeta(contents.meta(), log.append(RecordType.NODE_META, 0, 0, Slice.of(contents.meta())));
            return maybeBegin();
        }
        for (var entry : contents.copies().entrySet()) {
            CopyState copy = entry.getValue();
            if (copy.base == floor) {
                long base = log.append(RecordType.SNAPSHOT, entry.getKey(), 0, Slice.of(Bytes.NONE));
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
        log.append(RecordType.SNAPSHOT_CHUNK, running.shard, 0, Slice.of(chunk));
        if (!more) {
            log.append(RecordType.SNAPSHOT_END, running.shard, 0, Slice.of(running.copy.meta));
            contents.rebase(running.copy, running.base);
        }
        return more;
    }
}
