package dev.weft.values.reflect;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Values kept beside objects for as long as those live. Safe for many threads. */
public final class WeakIdentityMap<V> {
    private final Map<Key, V> entries = new ConcurrentHashMap<>();
    private final ReferenceQueue<Object> collected = new ReferenceQueue<>();

    public void put(Object owner, V value) {
        entries.put(newKey(owner), value);
    }

    /** Returns the owner's value, which is this one unless it had one. */
    public V putIfAbsent(Object owner, V value) {
        V known = entries.putIfAbsent(newKey(owner), value);
        return known != null ? known : value;
    }

    private Key newKey(Object owner) {
        for (Object key = collected.poll(); key != null; key = collected.poll()) {
            entries.remove((Key) key);
        }
        return new Key(owner, collected);
    }

    public @Nullable V get(Object owner) {
        return entries.get(new Key(owner, null));
    }

    public void remove(Object owner) {
        entries.remove(new Key(owner, null));
    }

    /** Does nothing if the owner has another value. */
    public void remove(Object owner, V value) {
        entries.remove(new Key(owner, null), value);
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    private static final class Key extends WeakReference<Object> {
        private final int hash;

        Key(Object owner, @Nullable ReferenceQueue<Object> queue) {
            super(owner, queue);
            hash = System.identityHashCode(owner);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            Object owner = get();
            return other == this || (owner != null && other instanceof Key key && key.refersTo(owner));
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }
}
