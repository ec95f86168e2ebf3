package dev.weft.timers;

import dev.weft.model.Ref;
import java.util.HashMap;
import java.util.HashSet;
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

    private final TimerHost host;
    private final long shareBytes = Runtime.getRuntime().maxMemory() / 4;

    /** What each object that is firing is taken to need. */
    private final Map<Ref, Long> needs = new HashMap<>();

    /** Those of them that the heap may not show yet. */
    private final Set<Ref> opening = new HashSet<>();

    private long neededBytes;
    private long openingBytes;

    FiringRoom(TimerHost host) {
        this.host = host;
    }

    /** Returns whether the object may begin to fire. {@link #leave} must then follow. */
    boolean enter(int shard, Ref object) {
        long bytes = (long) HEAP_PER_SAVED_BYTE * host.savedBytes(shard, object);
        if (!needs.isEmpty() && neededBytes + bytes > shareBytes && !heapHasRoomFor(bytes)) {
            return false;
        }
        needs.put(object, bytes);
        opening.add(object);
        neededBytes += bytes;
        openingBytes += bytes;
        return true;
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
    }
}
