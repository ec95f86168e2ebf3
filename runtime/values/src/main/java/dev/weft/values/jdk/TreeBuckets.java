package dev.weft.values.jdk;

import dev.weft.jdk.JdkClass;
import dev.weft.jdk.JdkField;
import dev.weft.values.reflect.FieldSlot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A crowded bucket of a hash table is a tree, and also a list by which it is iterated. Adding the keys in the order of that
 * list gives another, so it is put right afterwards. The tree does not depend on it.
 */
final class TreeBuckets {
    static final TreeBuckets PLAIN = new TreeBuckets(
            JdkClass.HASH_TREE_NODE,
            JdkField.HASH_NODE_KEY,
            JdkField.HASH_NODE_NEXT,
            JdkField.HASH_TREE_NODE_PREVIOUS,
            null);
    static final TreeBuckets CONCURRENT = new TreeBuckets(
            JdkClass.CONCURRENT_TREE_BIN,
            JdkField.CONCURRENT_NODE_KEY,
            JdkField.CONCURRENT_NODE_NEXT,
            JdkField.CONCURRENT_TREE_NODE_PREVIOUS,
            JdkField.CONCURRENT_TREE_BIN_FIRST);

    private final Class<?> bucketType;
    private final FieldSlot key;
    private final FieldSlot next;
    private final FieldSlot previous;

    /** Null if the table itself has the first node. */
    private final @Nullable FieldSlot first;

    private TreeBuckets(JdkClass bucket, JdkField key, JdkField next, JdkField previous, @Nullable JdkField first) {
        this.bucketType = bucket.get();
        this.key = FieldSlot.of(key);
        this.next = FieldSlot.of(next);
        this.previous = FieldSlot.of(previous);
        this.first = first == null ? null : FieldSlot.of(first);
    }

    /** Gives each such bucket of the table the order that its keys have among these. */
    void order(@Nullable Object table, Supplier<List<@Nullable Object>> keys) {
        IdentityHashMap<@Nullable Object, Integer> places = null;
        for (int i = 0; table instanceof Object[] buckets && i < buckets.length; i++) {
            if (bucketType.isInstance(buckets[i])) {
                places = places == null ? placesOf(keys.get()) : places;
                if (first == null) {
                    buckets[i] = relink(buckets[i], places);
                } else {
                    first.set(buckets[i], relink(first.require(buckets[i]), places));
                }
            }
        }
    }

    private static IdentityHashMap<@Nullable Object, Integer> placesOf(List<@Nullable Object> keys) {
        IdentityHashMap<@Nullable Object, Integer> places = new IdentityHashMap<>();
        keys.forEach(key -> places.put(key, places.size()));
        return places;
    }

    /** Returns the new first node. */
    private Object relink(Object head, IdentityHashMap<@Nullable Object, Integer> places) {
        List<Object> nodes = new ArrayList<>();
        for (Object node = head; node != null; node = next.get(node)) {
            nodes.add(node);
        }
        nodes.sort(Comparator.comparing(node -> places.getOrDefault(key.get(node), 0)));
        for (int i = 0; i < nodes.size(); i++) {
            previous.set(nodes.get(i), i == 0 ? null : nodes.get(i - 1));
            next.set(nodes.get(i), i + 1 == nodes.size() ? null : nodes.get(i + 1));
        }
        return nodes.getFirst();
    }
}
