package dev.weft.timers;

import dev.weft.model.Ref;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Keeps the objects that are firing from filling the heap. No caller holds a backlog of timers back, and a node that ended of one
 * would meet it again at its next start. Everything runs under the loop lock.
 *
 * <p>Firings always have a small share of the heap. Past that, one begins only while the heap is seen to have room, since those that
 * have begun may all be waiting for it.
 */
final class FiringRoom {
    /** A body takes up to about so many times its saved size. */
    private static final int HEAP_PER_SAVED_BYTE = 32;

    /** To measure a body holds the lock, so a larger one keeps its estimate. */
    private static final int MOST_MEASURED_BYTES = 8 << 20;

    private final TimerHost host;
    private final long shareBytes = Runtime.getRuntime().maxMemory() / 6;

    /** What each object that is firing is taken to need. */
    private final Map<Ref, Long> needs = new HashMap<>();

    /** Those of them that the heap may not show yet. */
    private final Set<Ref> opening = new HashSet<>();

    /** Those that are worth measuring, once firings have to wait. */
    private final Set<Ref> estimated = new LinkedHashSet<>();

    private long neededBytes;
    private long openingBytes;

    FiringRoom(TimerHost host) {
        this.host = host;
    }

    /** Returns whether the object may begin to fire. {@link #leave} must then follow. */
    boolean enter(int shard, Ref object) {
        long bytes = (long) HEAP_PER_SAVED_BYTE * host.savedBytes(shard, object);
        if (!needs.isEmpty() && neededBytes + bytes > shareBytes && !heapHasRoomFor(bytes)) {
            measureOne();
            return false;
        }
        if (bytes <= MOST_MEASURED_BYTES) {
            estimated.add(object);
        }
        needs.put(object, bytes);
        opening.add(object);
        neededBytes += bytes;
        openingBytes += bytes;
        return true;
    }

    private void measureOne() {
        estimated.stream().filter(host::isLoaded).findFirst().ifPresent(object -> {
            estimated.remove(object);
            opened(object);
            long estimate = needs.getOrDefault(object, 0L);
            long bytes = host.heapBytes(object, 2 * (int) estimate); // one that holds a thread counts as that most
            neededBytes += bytes - estimate;
            needs.put(object, bytes);
        });
    }

    private boolean heapHasRoomFor(long bytes) {
        if (host.hasRoomFor(openingBytes + bytes)) {
            return true;
        }
        opening.stream().filter(host::isLoaded).toList().forEach(this::opened);
        return host.hasRoomFor(openingBytes + bytes);
    }

    private void opened(Ref object) {
        openingBytes -= opening.remove(object) ? needs.getOrDefault(object, 0L) : 0;
    }

    void leave(Ref object) {
        opened(object);
        neededBytes -= needs.getOrDefault(object, 0L);
        needs.remove(object);
        estimated.remove(object);
    }
}
