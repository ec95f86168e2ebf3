package dev.weft.values.undo;

import dev.weft.jdk.JdkField;
import dev.weft.values.reflect.FieldSlot;

/** Reads where an iterator stands in a {@code HashMap}, a {@code LinkedHashMap} or a {@code TreeMap}. It takes no lock, and calls no key. */
public final class MapIterators {
    private record Layout(Class<?> type, FieldSlot map, FieldSlot last, FieldSlot seenChanges, FieldSlot changes) {
        static Layout of(JdkField map, JdkField last, JdkField seenChanges, JdkField changes) {
            return new Layout(
                    last.get().getDeclaringClass(),
                    FieldSlot.of(map),
                    FieldSlot.of(last),
                    FieldSlot.of(seenChanges),
                    FieldSlot.of(changes));
        }

        @SuppressWarnings("ReferenceEquality") // an equal entry may be another map's
        boolean standsAt(Object iterator, Object entry) {
            return type.isInstance(iterator)
                    && last.get(iterator) == entry
                    && seenChanges.bits(iterator) == changes.bits(map.require(iterator));
        }
    }

    private static final Layout HASH = Layout.of(
            JdkField.HASH_ITERATOR_MAP,
            JdkField.HASH_ITERATOR_LAST,
            JdkField.HASH_ITERATOR_MOD_COUNT,
            JdkField.HASH_MAP_MOD_COUNT);
    private static final Layout LINKED = Layout.of(
            JdkField.LINKED_HASH_ITERATOR_MAP,
            JdkField.LINKED_HASH_ITERATOR_LAST,
            JdkField.LINKED_HASH_ITERATOR_MOD_COUNT,
            JdkField.HASH_MAP_MOD_COUNT);
    private static final Layout TREE = Layout.of(
            JdkField.TREE_ITERATOR_MAP,
            JdkField.TREE_ITERATOR_LAST,
            JdkField.TREE_ITERATOR_MOD_COUNT,
            JdkField.TREE_MAP_MOD_COUNT);

    private MapIterators() {}

    public static boolean includes(Object value) {
        return HASH.type.isInstance(value) || LINKED.type.isInstance(value) || TREE.type.isInstance(value);
    }

    /** Whether the iterator gave this entry last, and its map has lost no key since. The entry is then still in that map. */
    public static boolean standsAt(Object iterator, Object entry) {
        return HASH.standsAt(iterator, entry) || LINKED.standsAt(iterator, entry) || TREE.standsAt(iterator, entry);
    }
}
