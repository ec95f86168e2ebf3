package dev.weft.thread.change;

import dev.weft.loop.SpinLock;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What is known of one hold during which calls without the monitor have got at the object's parts. It ends with the hold. */
public final class SharedHold {
    /** Bounds the garbage that a hold keeps alive. */
    private static final int MOST_CACHES = 1 << 16;

    /**
     * Null unless the holder's changes are known exactly. They are then in {@link #changed} or in this log. Without it,
     * every field that the holder has marked counts as changed.
     */
    volatile @Nullable ChangeLog log;

    /** The fields that the holder is known to have changed. For the object's saver. */
    long changed;

    /** The fields that the holder had marked when its log began, and that count as changed until they are compared. */
    volatile long uncompared;

    /** By bit number: the last value that a call gave each field, which the holder may since have overwritten. */
    private final Map<Integer, @Nullable Object> values = new HashMap<>();

    /** The objects in which getters have kept their results meanwhile. */
    private final Set<Object> caches = Collections.newSetFromMap(new IdentityHashMap<>(4));

    private final SpinLock lock = new SpinLock();

    public void remember(long field, @Nullable Object value) {
        try (var _ = lock.lock()) {
            values.put(Long.numberOfTrailingZeros(field), value);
        }
    }

    public void forget(long fields) {
        try (var _ = lock.lock()) {
            values.keySet().removeIf(bit -> (fields & (1L << bit)) != 0);
        }
    }

    public void addCache(Object target) {
        try (var _ = lock.lock()) {
            if (caches.size() < MOST_CACHES) {
                caches.add(target);
            }
        }
    }

    public List<Object> caches() {
        try (var _ = lock.lock()) {
            return List.copyOf(caches);
        }
    }

    /** The holder is now known to have changed these fields. */
    public void addChanged(long fields) {
        changed |= fields;
    }

    public void setUncompared(long fields) {
        uncompared = fields;
    }

    /** From now on the holder reports each change. */
    public void startLog() {
        if (log == null) {
            log = new ChangeLog();
        }
    }

    public void stopLog() {
        log = null;
    }

    /** The values that are known, of these fields. */
    public Map<Integer, @Nullable Object> valuesOf(long fields) {
        try (var _ = lock.lock()) {
            Map<Integer, @Nullable Object> some = new HashMap<>(values);
            some.keySet().removeIf(bit -> (fields & (1L << bit)) == 0);
            return some;
        }
    }

    public static long fieldsOf(Map<Integer, @Nullable Object> values) {
        long fields = 0;
        for (int bit : values.keySet()) {
            fields |= 1L << bit;
        }
        return fields;
    }

    public @Nullable ChangeLog log() {
        return log;
    }

    public long changed() {
        return changed;
    }

    public long uncompared() {
        return uncompared;
    }
}
