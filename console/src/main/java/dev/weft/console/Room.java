package dev.weft.console;

import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Bounds the calls that a console runs, in number and in the bytes of their arguments, which they keep. */
final class Room {
    private static final int BYTES_OF_A_PLACE = 2 << 10;

    private final long allBytes;

    // Both are guarded by this.
    private int freePlaces;
    private long freeBytes;

    Room(int places, long bytes) {
        freePlaces = places;
        freeBytes = bytes;
        allBytes = bytes;
    }

    /** Null if there is none. A light call needs only a place, and one that is heavier than the whole room gets all of it. */
    synchronized @Nullable Place take(long weight) {
        long bytes = Math.clamp(weight - BYTES_OF_A_PLACE, 0, allBytes);
        if (freePlaces == 0 || bytes > freeBytes) {
            return null;
        }
        freePlaces--;
        freeBytes -= bytes;
        return new Place(bytes);
    }

    private synchronized void free(long bytes) {
        freePlaces++;
        freeBytes += bytes;
    }

    /** It is freed once: by the call's thread, or by its starter if that thread has not begun. */
    final class Place {
        private final long bytes;
        private final AtomicBoolean spoken = new AtomicBoolean();

        private Place(long bytes) {
            this.bytes = bytes;
        }

        /** Runs nothing if the place was given up. */
        void use(Runnable call) {
            if (spoken.compareAndSet(false, true)) {
                try {
                    call.run();
                } finally {
                    free(bytes);
                }
            }
        }

        void giveUpIfUnused() {
            use(() -> {});
        }
    }
}
