package dev.weft.values.jdk;

import dev.weft.jdk.JdkField;
import dev.weft.values.codec.KeyFaults;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.IdentityIndex;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a key's place while a hash collection is filled. It equals no other, so the collection keeps keys that have become
 * equal, as it does in one process.
 */
final class StandIn implements Comparable<StandIn> {
    /** The fields that lead from one of the JDK's hash collections to its keys. */
    private static final Set<String> TO_KEYS = JdkField.namesOf(
            JdkField.HASH_SET_MAP,
            JdkField.PROPERTIES_MAP,
            JdkField.HASH_MAP_TABLE,
            JdkField.HASHTABLE_TABLE,
            JdkField.CONCURRENT_MAP_TABLE,
            JdkField.CONCURRENT_MAP_NEXT_TABLE,
            JdkField.MAP_N_TABLE,
            JdkField.SET_N_ELEMENTS,
            JdkField.CONCURRENT_TREE_BIN_FIRST,
            JdkField.HASH_NODE_NEXT,
            JdkField.HASHTABLE_NODE_NEXT,
            JdkField.CONCURRENT_NODE_NEXT);

    /** The fields that hold a key. */
    private static final Set<String> KEYS = JdkField.namesOf(
            JdkField.HASH_NODE_KEY,
            JdkField.HASHTABLE_NODE_KEY,
            JdkField.CONCURRENT_NODE_KEY,
            JdkField.SET_12_FIRST,
            JdkField.SET_12_SECOND,
            JdkField.MAP_1_KEY);

    private record Slots(List<FieldSlot> toKeys, List<FieldSlot> keys) {}

    private static final ClassValue<Slots> SLOTS = new ClassValue<>() {
        @Override
        protected Slots computeValue(Class<?> type) {
            return new Slots(named(type, TO_KEYS), named(type, KEYS));
        }
    };

    private final @Nullable Object key;
    private final int hash;
    private final boolean callsKey;

    /** Whether the key's own method has thrown. */
    final boolean isUnanswered;

    /** Unless {@code callsKey}, or if the key's own method throws, its hash is {@code otherwise}. */
    StandIn(@Nullable Object key, int otherwise, boolean callsKey) {
        this.key = key;
        this.callsKey = callsKey;
        Integer own = callsKey && key != null ? maybeHash(key) : null;
        this.isUnanswered = callsKey && key != null && own == null;
        this.hash = key == null ? 0 : Objects.requireNonNullElse(own, otherwise);
    }

    private static List<FieldSlot> named(Class<?> type, Set<String> names) {
        return Fields.of(type).stream()
                .filter(field -> names.contains(field.getName()))
                .map(FieldSlot::new)
                .toList();
    }

    private static @Nullable Integer maybeHash(Object key) {
        try {
            return key.hashCode();
        } catch (RuntimeException | StackOverflowError e) {
            KeyFaults.requireOwn(e);
            return null;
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
        forEachInside(collection, inside -> {
            if (inside instanceof Object[] places) {
                for (int i = 0; i < places.length; i++) {
                    if (places[i] instanceof StandIn standIn) {
                        places[i] = standIn.key;
                    }
                }
            }
            for (FieldSlot slot : SLOTS.get(inside.getClass()).keys) {
                if (slot.get(inside) instanceof StandIn standIn) {
                    slot.set(inside, standIn.key);
                }
            }
        });
    }

    /** Shows the action the collection, and each of its tables and nodes. */
    static void forEachInside(Object collection, Consumer<Object> action) {
        IdentityIndex seen = new IdentityIndex();
        ArrayDeque<Object> due = new ArrayDeque<>(List.of(collection));
        for (Object inside; (inside = due.poll()) != null; ) {
            if (seen.numberOrAdd(inside) >= 0) {
                continue;
            }
            action.accept(inside);
            // An Object[] has keys and values in it, and any other has nodes.
            if (inside instanceof Object[] nodes && nodes.getClass() != Object[].class) {
                Arrays.stream(nodes).filter(Objects::nonNull).forEach(due::add);
            }
            for (FieldSlot slot : SLOTS.get(inside.getClass()).toKeys) {
                Object next = slot.get(inside);
                if (next != null) {
                    due.add(next);
                }
            }
        }
    }
}
