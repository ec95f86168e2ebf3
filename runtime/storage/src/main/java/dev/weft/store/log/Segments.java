package dev.weft.store.log;

import dev.weft.loop.Loop;
import dev.weft.store.disk.Background;
import dev.weft.store.disk.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The log's files other than the one being written. Each goes from spare, to the writer, to closed, and once no restart
 * needs it, back to spare under a new number or away. All of that is done beside the writer, which never waits for it.
 *
 * <p>A spare is written through and synced, so that a commit to it changes no file system metadata. Closed files go
 * oldest first, each durably before the next, so that a crash never leaves a hole.
 */
final class Segments {
    static final long RETRY_NANOS = 250_000_000;

    private static final int MAX_SPARES = 4;
    private static final long GROW_UNDER_NANOS = 1_000_000_000L;
    private static final long SHRINK_OVER_NANOS = 30_000_000_000L;
    private static final byte[] ZEROS = new byte[64 << 10];

    /** Zeros are synced in steps, so that a commit never queues behind many of them. */
    private static final int ZEROS_PER_SYNC = 1 << 20;

    /**
     * A file system may tell the device of each deleted file at once, and every sync then queues behind that. A compaction can free most of
     * the log in one moment, on all of a machine's nodes. So files go at about 60 MB a second, and many are used again before their turn.
     */
    private static final long NANOS_PER_DELETED_BYTE = 16;

    private final Loop loop;
    private final Disk disk;
    private final Background janitor;
    private final LogStore.Sizes sizes;
    private final Consumer<@Nullable Throwable> outcomes;
    private final ArrayDeque<Segment> closed;
    private final ArrayDeque<Segment> spares = new ArrayDeque<>();
    private long nextNumber;
    private long floor;
    private boolean working;
    private long nextDeletionNanos;
    private boolean deletionDue;

    /** The size of new files. It follows the rate of writing, so that an idle node takes little disk. */
    private long size;

    private long takenAtNanos;

    /** {@code outcomes} hears how each attempt to make a spare ended. */
    Segments(
            Loop loop,
            Disk disk,
            Background janitor,
            LogStore.Sizes sizes,
            Recovery recovered,
            Consumer<@Nullable Throwable> outcomes) {
        this.loop = loop;
        this.disk = disk;
        this.janitor = janitor;
        this.sizes = sizes;
        this.outcomes = outcomes;
        this.closed = new ArrayDeque<>(recovered.segments);
        this.nextNumber = recovered.nextSegment;
        this.size = sizes.minSegment();
        this.takenAtNanos = loop.nanoTime() - GROW_UNDER_NANOS;
        this.nextDeletionNanos = loop.nanoTime();
    }

    long segmentSize() {
        return size;
    }

    @Nullable
    Segment takeSpare() {
        Segment spare = spares.poll();
        if (spare != null) {
            long lasted = loop.nanoTime() - takenAtNanos;
            takenAtNanos += lasted;
            long wanted = lasted < GROW_UNDER_NANOS ? size * 2 : lasted > SHRINK_OVER_NANOS ? size / 2 : size;
            size = Math.clamp(wanted, sizes.minSegment(), sizes.maxSegment());
        }
        work();
        return spare;
    }

    void close(Segment segment) {
        closed.add(segment);
    }

    /** The bytes in the closed files that hold anything after the position. Each counts as at least half full. */
    long closedBytesAfter(long position) {
        long bytes = 0;
        for (Segment segment : closed) {
            bytes += segment.end > position ? Math.max(segment.offset, segment.size / 2) : 0;
        }
        return bytes;
    }

    /** What those files take on the disk. */
    long closedFileBytesAfter(long position) {
        long bytes = 0;
        for (Segment segment : closed) {
            bytes += segment.end > position ? segment.size : 0;
        }
        return bytes;
    }

    /** The log before this position is not needed, by what is on disk. */
    void release(long durableFloor) {
        floor = durableFloor;
        work();
    }

    /** No file is made while one could be deleted, so deleting slowly never adds to the most that the log takes. */
    private void work() {
        if (working) {
            return;
        }
        Segment oldest = closed.peek();
        if (oldest == null || oldest.end > floor) {
            if (spares.isEmpty()) {
                makeSpare();
            }
        } else if (oldest.reusable
                && spares.size() < MAX_SPARES
                && oldest.size >= size / 2
                && oldest.size <= size * 2) {
            recycle(oldest);
        } else if (spares.isEmpty() || loop.nanoTime() - nextDeletionNanos >= 0) {
            delete(oldest);
        } else if (!deletionDue) {
            deletionDue = true;
            loop.schedule(nextDeletionNanos - loop.nanoTime(), () -> {
                deletionDue = false;
                work();
            });
        }
    }

    private void makeSpare() {
        Segment spare = new Segment(nextNumber, size);
        start(() -> fill(spare), () -> {
            nextNumber++;
            spares.add(spare);
        });
    }

    private void recycle(Segment old) {
        // If this fails, the file may have either name. The new one then holds no frame, and a restart deletes it.
        old.reusable = false;
        Segment spare = new Segment(nextNumber++, old.size);
        Background.Work rename = () -> {
            disk.rename(old.name(), spare.name());
            disk.syncFolder();
        };
        start(rename, () -> {
            closed.remove();
            spares.add(spare);
        });
    }

    private void delete(Segment old) {
        nextDeletionNanos = loop.nanoTime() + old.size * NANOS_PER_DELETED_BYTE;
        Background.Work delete = () -> {
            disk.delete(old.name());
            disk.syncFolder();
        };
        start(delete, closed::remove);
    }

    private void start(Background.Work job, Runnable done) {
        working = true;
        Runnable next = () -> {
            working = false;
            work();
        };
        janitor.start(job, failure -> {
            if (failure == null) {
                done.run();
                next.run();
            } else {
                loop.schedule(RETRY_NANOS, next);
            }
            outcomes.accept(failure);
        });
        janitor.await();
    }

    private void fill(Segment spare) throws IOException {
        disk.delete(spare.name());
        try (Disk.File file = disk.open(spare.name())) {
            for (long at = 0; at < spare.size; at += ZEROS.length) {
                if (at > 0 && at % ZEROS_PER_SYNC == 0) {
                    file.sync();
                }
                file.write(at, ZEROS, 0, (int) Math.min(ZEROS.length, spare.size - at));
            }
            file.sync();
        } catch (IOException e) {
            // On a full disk, half a spare would hold space that the writer can use.
            disk.delete(spare.name());
            throw e;
        }
        disk.syncFolder();
    }
}
