package dev.weft.objects.hooks;

import dev.weft.objects.shared.Identity;
import dev.weft.values.reflect.WeakIdentityMap;
import java.lang.ref.Reference;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/** A shared object can always be reached by its key, so nothing weak may let go of it just because one handle is unused. */
public final class WeakHandles {
    private static final WeakIdentityMap<Object> REFERENTS = new WeakIdentityMap<>();

    private WeakHandles() {}

    /** Keeps the handle for as long as the reference lives. */
    static void keep(Object reference, Object handle) {
        REFERENTS.put(reference, handle);
    }

    static boolean refersTo(Reference<Object> reference, @Nullable Object value) {
        Object kept = Identity.of(value) == null ? null : REFERENTS.get(reference);
        return reference.refersTo(kept != null && IdentityHooks.same(kept, value) ? kept : value);
    }

    /** What {@code new WeakHashMap} makes in woven code. */
    public static class WeakMap<K, V> extends WeakHashMap<K, V> {
        private static final int SLACK = 16;

        private final Set<Object> handles = new HashSet<>(0);

        public WeakMap() {}

        public WeakMap(int capacity) {
            super(capacity);
        }

        public WeakMap(int capacity, float loadFactor) {
            super(capacity, loadFactor);
        }

        public WeakMap(Map<? extends K, ? extends V> entries) {
            putAll(entries);
        }

        /** The map's other ways of adding come here. */
        @Override
        public @Nullable V put(K key, V value) {
            if (Identity.of(key) != null && !containsKey(key)) {
                if (handles.size() > 2 * size() + SLACK) {
                    handles.retainAll(keySet());
                }
                handles.remove(key);
                handles.add(key);
            }
            return super.put(key, value);
        }
    }
}
