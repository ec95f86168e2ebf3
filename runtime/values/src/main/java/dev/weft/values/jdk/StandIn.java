package dev.weft.values.jdk;

import dev.weft.values.codec.KeyFaults;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.IdentityIndex;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes a key's place while a hash collection is filled. It equals no other, so the collection keeps keys that have become
 * equal, as it does in one process.
 */
final class StandIn implements Comparable<StandIn> {
    /** The fields that lead from one of the JDK's hash collections to its keys. */
    private static final Set<String> TO_KEYS =
            Set.of("map", "table", "elements", "first", "next", "key", "e0", "e1", "k0");

    private static final ClassValue<List<FieldSlot>> SLOTS = new ClassValue<>() {
        @Override
        protected List<FieldSlot> computeValue(Class<?> type) {
            return Fields.of(type).stream()
                    .filter(field -> TO_KEYS.contains(field.getName()))
                    .map(FieldSlot::new)
                    .toList();
        }
    };

    private final @Nullable Object key;
    private final int hash;
    private final boolean callsKey;

    /** Unless {@code callsKey}, or if the key's own method throws, it goes by {@code place} and the key cannot be found. */
    StandIn(@Nullable Object key, int place, boolean callsKey) {
        this.key = key;
        this.callsKey = callsKey;
        this.hash = key == null ? 0 : callsKey ? hashOf(key, place) : place;
    }

    private static int hashOf(Object key, int otherwise) {
        try {
            return key.hashCode();
        } catch (RuntimeException | StackOverflowError e) {
            KeyFaults.requireOwn(e);
            return otherwise;
        }
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other;
    }

    /** A crowded bucket is a tree, which a look-up descends by the keys' own order. */
    @Override
    @SuppressWarnings("unchecked")
    public int compareTo(StandIn other) {
        try {
            return callsKey
                            && key instanceof Comparable<?> own
                            && other.key != null
                            && other.key.getClass() == key.getClass()
                    ? ((Comparable<Object>) own).compareTo(other.key)
                    : 0;
        } catch (RuntimeException _) {
            return 0;
        }
    }

    /** Puts each key in the place of its stand-in. */
    static void replaceIn(Object collection) {
        IdentityIndex seen = new IdentityIndex();
        ArrayDeque<Object> due = new ArrayDeque<>(List.of(collection));
        for (Object inside; (inside = due.poll()) != null; ) {
            if (seen.numberOrAdd(inside) >= 0) {
                continue;
            }
            if (inside instanceof Object[] places) {
                // An Object[] has keys and values in it, and any other has nodes.
                boolean hasNodes = places.getClass() != Object[].class;
                for (int i = 0; i < places.length; i++) {
                    if (places[i] instanceof StandIn standIn) {
                        places[i] = standIn.key;
                    } else if (hasNodes && places[i] != null) {
                        due.add(places[i]);
                    }
                }
            }
            for (FieldSlot slot : SLOTS.get(inside.getClass())) {
                Object value = slot.get(inside);
                if (value instanceof StandIn standIn) {
                    slot.set(inside, standIn.key);
                } else if (value != null) {
                    due.add(value);
                }
            }
        }
    }
}
