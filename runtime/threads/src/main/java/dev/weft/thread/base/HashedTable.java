package dev.weft.thread.base;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds values by keys that they hold themselves. The keys' 64-bit hashes lie in one array, so a search reads no object
 * but the one that it finds, and an entry is no object for the collector to trace.
 */
public abstract class HashedTable<K, V> {
    private final Long2ObjectOpenHashMap<V> byHash = new Long2ObjectOpenHashMap<>();

    /** The values that a later one with the same hash has displaced. No key is in both maps. */
    private final Map<K, V> collided = new HashMap<>();

    protected abstract long hash(K key);

    protected abstract K keyOf(V value);

    public final @Nullable V get(K key) {
        V value = byHash.get(hash(key));
        if (value != null && keyOf(value).equals(key)) {
            return value;
        }
        return collided.isEmpty() ? null : collided.get(key);
    }

    /** Replaces the value that has the same key, if there is one. */
    public final void put(V value) {
        K key = keyOf(value);
        if (!collided.isEmpty()) {
            collided.remove(key);
        }
        V other = byHash.put(hash(key), value);
        if (other != null && !keyOf(other).equals(key)) {
            collided.put(keyOf(other), other);
        }
    }

    /** Returns false, and changes nothing, unless this is the value that its key has. */
    public final boolean remove(V value) {
        K key = keyOf(value);
        return byHash.remove(hash(key), value) || collided.remove(key, value);
    }

    public final int size() {
        return byHash.size() + collided.size();
    }

    /** A copy. */
    public final List<V> values() {
        List<V> values = new ArrayList<>(byHash.values());
        values.addAll(collided.values());
        return values;
    }
}
