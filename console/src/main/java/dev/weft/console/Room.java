package dev.weft.console;

import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Bounds the calls that a console runs, in number and in the bytes of their requests, whose arguments they keep. */
final class Room {
    // Both are guarded by this.
    private int freePlaces;
    private long freeBytes;

    Room(int places, long bytes) {
        freePlaces = places;
        freeBytes = bytes;
    }

    /** Null if there is none. A small request needs only a place, so large ones do not keep it out. */
    synchronized @Nullable Place take(int bodyBytes) {
        int bytes = bodyBytes > HttpLimits.SMALL_BODY_BYTES ? bodyBytes : 0;
        if (freePlaces == 0 || bytes > freeBytes) {
            return null;
        }
        freePlaces--;
        freeBytes -= bytes;
        return new Place(bytes);
    }

    private synchronized void free(int bytes) {
        freePlaces++;
        freeBytes += bytes;
    }

    /** It is freed once: by the call's thread, or by its starter if that thread has not begun. */
    final class Place {
        private final int bytes;
        private final AtomicBoolean spoken = new AtomicBoolean();

        private Place(int bytes) {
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
