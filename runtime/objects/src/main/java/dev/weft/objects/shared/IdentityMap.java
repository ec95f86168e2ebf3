package dev.weft.objects.shared;

import java.lang.ref.WeakReference;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/** What {@code new IdentityHashMap} makes in woven code: it takes all handles to one shared object as the same key. */
public class IdentityMap<K, V> extends IdentityHashMap<K, V> {
    private static final long serialVersionUID = 1;

    /** One handle for each shared object that is in some such map. The handle keeps its own entry's key alive. */
    private static final Map<Identity, WeakReference<Object>> CANONICAL = new WeakHashMap<>();

    public IdentityMap() {}

    public IdentityMap(int expectedSize) {
        super(expectedSize);
    }

    public IdentityMap(Map<? extends K, ? extends V> entries) {
        super(entries);
    }

    @SuppressWarnings("unchecked")
    private static <T> T canonical(T value) {
        Identity identity = Identity.of(value);
        if (identity == null) {
            return value;
        }
        synchronized (CANONICAL) {
            WeakReference<Object> known = CANONICAL.get(identity);
            Object handle = known == null ? null : known.get();
            if (handle == null) {
                handle = identity.type.handle(identity.ref);
                CANONICAL.remove(identity);
                CANONICAL.put(Identity.require(handle), new WeakReference<>(handle));
            }
            return (T) handle;
        }
    }

    @Override
    public @Nullable V get(Object key) {
        return super.get(canonical(key));
    }

    @Override
    public boolean containsKey(Object key) {
        return super.containsKey(canonical(key));
    }

    @Override
    public boolean containsValue(Object value) {
        return super.containsValue(canonical(value));
    }

    @Override
    public @Nullable V put(K key, V value) {
        return super.put(canonical(key), canonical(value));
    }

    @Override
    public @Nullable V remove(Object key) {
        return super.remove(canonical(key));
    }

    @Override
    public boolean remove(Object key, Object value) {
        return super.remove(canonical(key), canonical(value));
    }

    @Override
    public boolean replace(K key, V expected, V value) {
        return super.replace(canonical(key), canonical(expected), canonical(value));
    }
}
