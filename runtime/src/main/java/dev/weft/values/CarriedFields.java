package dev.weft.values;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The saved values of fields that a class does not have, kept beside its objects for as long as those live. They are
 * written back with the object, so a version of the class that has the field finds it again.
 */
final class CarriedFields {
    private final Map<Key, Extra> extras = new ConcurrentHashMap<>();
    private final ReferenceQueue<Object> collected = new ReferenceQueue<>();

    private record Extra(Kind kind, Map<String, @Nullable Object> values) {}

    void put(Object owner, Kind kind, Map<String, @Nullable Object> values) {
        for (Object key = collected.poll(); key != null; key = collected.poll()) {
            extras.remove((Key) key);
        }
        extras.put(new Key(owner, collected), new Extra(kind, values));
    }

    Kind kindOf(Object owner, Kind plain) {
        Extra extra = extras.get(new Key(owner, null));
        return extra == null ? plain : extra.kind;
    }

    Map<String, @Nullable Object> valuesOf(Object owner) {
        return Objects.requireNonNull(extras.get(new Key(owner, null))).values;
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
