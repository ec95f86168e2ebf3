package dev.weft.thread.submission;

import dev.weft.loop.Loop;
import dev.weft.thread.jvm.HeapUse;
import java.util.concurrent.TimeUnit;

/**
 * Keeps attempts from filling the heap. No caller holds a backlog of them back, and a node that ended of one would meet it again at
 * its next start. They always have a share of the heap. Past that, one begins only while the heap is seen to have room, since those
 * that run may all be waiting for it. Guarded by the loop lock.
 */
final class AttemptRoom {
    /** What a thread that waits takes, on its origin and where it waits. */
    private static final int THREAD_BYTES = 4 << 10;

    /** Values take about so many times their saved size, with the copies that bring them. */
    private static final int HEAP_PER_SAVED_BYTE = 8;

    private static final long COLLECTION_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** One attempt's part of the room. */
    static final class Share {
        private final long bytes;
        private boolean isLoading = true;

        private Share(long bytes) {
            this.bytes = bytes;
        }
    }

    private final Loop loop;
    private final long heapBytes = Runtime.getRuntime().maxMemory();

    /** It is small, since nothing says what a task allocates. */
    private final long sureBytes = heapBytes / 32;

    private long takenBytes;

    /** The part of those that the heap may not show yet. */
    private long loadingBytes;

    /** When an attempt last began, or a collection was last asked for. */
    private long movedNanos;

    AttemptRoom(Loop loop) {
        this.loop = loop;
    }

    /** A long log is read a page at a time, so no attempt is taken to need more than a twelfth of the heap. */
    private long needOf(long logBytes) {
        return Math.min(THREAD_BYTES + HEAP_PER_SAVED_BYTE * logBytes, heapBytes / 12);
    }

    /** Attempts that only wait make no garbage, so nothing else may bring on the collection that would show room. */
    boolean has(long logBytes) {
        long need = needOf(logBytes);
        if (takenBytes == 0 || takenBytes + need <= sureBytes || HeapUse.hasRoomFor(loadingBytes + need)) {
            return true;
        }
        if (loop.nanoTime() - movedNanos > COLLECTION_GAP_NANOS) {
            movedNanos = loop.nanoTime();
            HeapUse.collectSoon();
        }
        return false;
    }

    Share enter(long logBytes) {
        Share share = new Share(needOf(logBytes));
        takenBytes += share.bytes;
        loadingBytes += share.bytes;
        movedNanos = loop.heldNanos();
        return share;
    }

    void loaded(Share share) {
        loadingBytes -= share.isLoading ? share.bytes : 0;
        share.isLoading = false;
    }

    void leave(Share share) {
        loaded(share);
        takenBytes -= share.bytes;
    }
}
