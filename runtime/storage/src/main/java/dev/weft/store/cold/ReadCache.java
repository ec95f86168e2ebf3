package dev.weft.store.cold;

import dev.weft.loop.Loop;
import dev.weft.store.delta.Slice;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds what has been read from the files for a moment, by its location. A value is <em>unseen</em> until somebody takes it. Only age drops
 * such a one, so whoever asked for it finds it, however much else is read.
 */
final class ReadCache {
    private static final long KEPT_NANOS = 1_000_000_000;

    /** About what the objects of an entry take. */
    private static final int OVERHEAD_BYTES = 128;

    private record Value(Slice bytes, long readNanos) {
        long heapBytes() {
            return (long) bytes.array().length + OVERHEAD_BYTES;
        }
    }

    private final Loop loop;
    private final long mostSeenBytes;
    private final Runnable hasRoom;
    private final Long2ObjectLinkedOpenHashMap<Value> unseen = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<Value> seen = new Long2ObjectLinkedOpenHashMap<>();
    private long unseenBytes;
    private long seenBytes;
    private boolean isSweepDue;

    /** @param hasRoom runs when {@link #unseenBytes} has fallen */
    ReadCache(Loop loop, long mostSeenBytes, Runnable hasRoom) {
        this.loop = loop;
        this.mostSeenBytes = mostSeenBytes;
        this.hasRoom = hasRoom;
    }

    long unseenBytes() {
        return unseenBytes;
    }

    long bytes() {
        return unseenBytes + seenBytes;
    }

    boolean has(long location) {
        return unseen.containsKey(location) || seen.containsKey(location);
    }

    void add(long location, Slice bytes) {
        if (!has(location)) {
            Value value = new Value(bytes, loop.nanoTime());
            unseen.put(location, value);
            unseenBytes += value.heapBytes();
            sweepLater();
        }
    }

    /** The bytes must not be changed. They stay here at least until another value is taken. */
    @Nullable
    Slice take(long location) {
        Value value = unseen.remove(location);
        if (value == null) {
            value = seen.get(location);
            return value == null ? null : value.bytes;
        }
        unseenBytes -= value.heapBytes();
        while (seenBytes > mostSeenBytes) {
            seenBytes -= seen.removeFirst().heapBytes();
        }
        seen.put(location, value);
        seenBytes += value.heapBytes();
        hasRoom.run();
        return value.bytes;
    }

    private void sweepLater() {
        if (!isSweepDue && bytes() > 0) {
            isSweepDue = true;
            loop.schedule(KEPT_NANOS / 4, () -> {
                isSweepDue = false;
                unseenBytes -= dropOld(unseen);
                seenBytes -= dropOld(seen);
                sweepLater();
                hasRoom.run();
            });
        }
    }

    private long dropOld(Long2ObjectLinkedOpenHashMap<Value> values) {
        long dropped = 0;
        while (!values.isEmpty() && loop.nanoTime() - values.get(values.firstLongKey()).readNanos >= KEPT_NANOS) {
            dropped += values.removeFirst().heapBytes();
        }
        return dropped;
    }
}
