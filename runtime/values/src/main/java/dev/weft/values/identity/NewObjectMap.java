package dev.weft.values.identity;

import dev.weft.values.reflect.WeakIdentityMap;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A {@link WeakIdentityMap} for objects under construction. Such an object may become a constant, and {@link IdentityHashes} can give
 * it the hash of its name only if it has none yet. So the first entries of each class are found by a search, with no hash, and so
 * is each that is put in as a likely constant. Safe for many threads, if only one at a time changes an object's entry.
 */
public final class NewObjectMap<V> {
    private static final int MOST_UNHASHED = 64;

    private record Entry<V>(WeakReference<Object> owner, V value) {}

    /** Each list is replaced, never changed. */
    private final ClassValue<AtomicReference<List<Entry<V>>>> unhashed = new ClassValue<>() {
        @Override
        protected AtomicReference<List<Entry<V>>> computeValue(Class<?> type) {
            return new AtomicReference<>(List.of());
        }
    };

    private final WeakIdentityMap<V> hashed = new WeakIdentityMap<>();

    public void put(Object owner, V value) {
        put(owner, value, MOST_UNHASHED);
    }

    /** As {@link #put}, but it never hashes the object. Each such entry slows the others of its class down until it is removed. */
    public void putLikelyConstant(Object owner, V value) {
        put(owner, value, Integer.MAX_VALUE);
    }

    private void put(Object owner, V value, int room) {
        Entry<V> entry = IdentityHashes.mayHaveOne(owner) ? null : new Entry<>(new WeakReference<>(owner), value);
        if (find(replace(owner, entry, room), owner) == null) {
            hashed.put(owner, value);
        }
    }

    public @Nullable V get(Object owner) {
        V value = find(Objects.requireNonNull(unhashed.get(owner.getClass()).get()), owner);
        return value == null && mayBeHashed(owner) ? hashed.get(owner) : value;
    }

    public void remove(Object owner) {
        var _ = replace(owner, null, 0);
        if (mayBeHashed(owner)) {
            hashed.remove(owner);
        }
    }

    private boolean mayBeHashed(Object owner) {
        return !hashed.isEmpty() && IdentityHashes.mayHaveOne(owner);
    }

    /** Leaves the entry out if there is no room. Returns the new list. */
    private List<Entry<V>> replace(Object owner, @Nullable Entry<V> entry, int room) {
        return unhashed.get(owner.getClass()).updateAndGet(old -> {
            List<Entry<V>> kept = new ArrayList<>(old);
            kept.removeIf(one -> one.owner.refersTo(owner) || one.owner.refersTo(null));
            if (entry != null && kept.size() < room) {
                kept.add(entry);
            }
            return kept;
        });
    }

    private @Nullable V find(List<Entry<V>> entries, Object owner) {
        for (int i = 0; i < entries.size(); i++) {
            if (entries.get(i).owner.refersTo(owner)) {
                return entries.get(i).value;
            }
        }
        return null;
    }
}
