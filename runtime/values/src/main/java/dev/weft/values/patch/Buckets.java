package dev.weft.values.patch;

import dev.weft.jdk.JdkField;
import dev.weft.values.reflect.FieldSlot;
import java.util.HashMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** How a {@code HashMap} or a {@code ConcurrentHashMap} lies in memory. Nothing here calls a method that a subclass could override. */
record Buckets(FieldSlot table, FieldSlot hash, FieldSlot key, FieldSlot value, FieldSlot next) {
    static final Buckets PLAIN = new Buckets(
            FieldSlot.of(JdkField.HASH_MAP_TABLE),
            FieldSlot.of(JdkField.HASH_NODE_HASH),
            FieldSlot.of(JdkField.HASH_NODE_KEY),
            FieldSlot.of(JdkField.HASH_NODE_VALUE),
            FieldSlot.of(JdkField.HASH_NODE_NEXT));

    static final Buckets CONCURRENT = new Buckets(
            FieldSlot.of(JdkField.CONCURRENT_MAP_TABLE),
            FieldSlot.of(JdkField.CONCURRENT_NODE_HASH),
            FieldSlot.of(JdkField.CONCURRENT_NODE_KEY),
            FieldSlot.of(JdkField.CONCURRENT_NODE_VALUE),
            FieldSlot.of(JdkField.CONCURRENT_NODE_NEXT));

    private static final FieldSlot SIZE = FieldSlot.of(JdkField.HASH_MAP_SIZE);
    private static final FieldSlot FIRST_IN_TREE = FieldSlot.of(JdkField.CONCURRENT_TREE_BIN_FIRST);

    static @Nullable Buckets maybeOf(Object map) {
        return map instanceof HashMap ? PLAIN : map.getClass() == ConcurrentHashMap.class ? CONCURRENT : null;
    }

    static int sizeOf(Object map) {
        return map instanceof HashMap ? (int) SIZE.bits(map) : ((ConcurrentHashMap<?, ?>) map).size();
    }

    @Nullable
    Object[] of(Object map) {
        return (Object[]) Objects.requireNonNullElse(table.get(map), new Object[0]);
    }

    /** The bucket's first node. */
    static @Nullable Object first(@Nullable Object bucket) {
        return bucket != null && FIRST_IN_TREE.isOf(bucket) ? FIRST_IN_TREE.get(bucket) : bucket;
    }

    /** Calls the key's {@code hashCode}. */
    static int indexOfKey(@Nullable Object key, @Nullable Object[] table) {
        int hash = Objects.hashCode(key);
        return (hash ^ (hash >>> 16)) & (table.length - 1);
    }

    int indexOfNode(Object node, @Nullable Object[] buckets) {
        return (int) hash.bits(node) & (buckets.length - 1);
    }

    boolean has(Object map, Object node) {
        @Nullable Object[] buckets = of(map);
        Object other = buckets.length == 0 || !hash.isOf(node) ? null : first(buckets[indexOfNode(node, buckets)]);
        while (other != null && other != node) {
            other = next.get(other);
        }
        return other != null;
    }
}
