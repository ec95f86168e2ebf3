package dev.weft.thread.records;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records that a log has not saved, oldest first, and the newest of each key. Keys that share a hash count as one key, whose records
 * all follow each other.
 *
 * <p>Records leave in the order in which they came, so none is taken out of the middle of a bucket: a search ends at the first that has left.
 */
final class UnsavedWrites {
    private static final int LEAST_BUCKETS = 16;
    private static final int KEPT_BUCKETS = 1024;

    private @Nullable OwnWrite[] buckets = new OwnWrite[LEAST_BUCKETS];
    private @Nullable OwnWrite oldest;
    private @Nullable OwnWrite newest;
    private int size;
    private long leftUpTo;

    @Nullable
    OwnWrite oldest() {
        return oldest;
    }

    List<OwnWrite> toList() {
        return Stream.iterate(oldest, Objects::nonNull, write -> write.next).toList();
    }

    @Nullable
    OwnWrite newestOf(long keyHash) {
        OwnWrite write = size == 0 ? null : buckets[(int) keyHash & (buckets.length - 1)];
        for (; write != null && write.stamp > leftUpTo; write = write.earlierInBucket) {
            if (write.keyHash == keyHash) {
                return write;
            }
        }
        return null;
    }

    void add(OwnWrite write) {
        if (newest == null) {
            oldest = write;
        } else {
            newest.next = write;
        }
        newest = write;
        if (++size <= buckets.length) {
            index(write);
        } else {
            grow();
        }
    }

    private void grow() {
        buckets = new OwnWrite[2 * buckets.length];
        for (OwnWrite write = oldest; write != null; write = write.next) {
            index(write);
        }
    }

    private void index(OwnWrite write) {
        int bucket = (int) write.keyHash & (buckets.length - 1);
        write.earlierInBucket = buckets[bucket];
        buckets[bucket] = write;
    }

    /** Takes the oldest out, unless it is after that stamp. */
    @Nullable
    OwnWrite pollUpTo(long stamp) {
        OwnWrite write = oldest;
        if (write == null || write.stamp > stamp) {
            return null;
        }
        leftUpTo = write.stamp;
        oldest = write.next;
        write.next = null;
        write.earlierInBucket = null;
        int bucket = (int) write.keyHash & (buckets.length - 1);
        if (buckets[bucket] == write) {
            buckets[bucket] =
                    null; // or the next search would wait for a record that has long left the processor's cache
        }
        if (--size == 0) {
            newest = null;
            buckets = buckets.length > KEPT_BUCKETS ? new OwnWrite[LEAST_BUCKETS] : buckets;
        }
        return write;
    }

    void clear() {
        while (pollUpTo(Long.MAX_VALUE) != null) {}
        buckets = new OwnWrite[LEAST_BUCKETS];
    }
}
