package dev.weft.values.tracking;

import static dev.weft.values.tracking.StaleIndexException.require;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.Primitive;
import dev.weft.values.identity.HashedFields;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.tracking.Span.Block;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Brings the blocks of a HashMap, HashSet or ConcurrentHashMap up to date for one key, without listing the rest. Such a
 * table is written bucket by bucket, so a key's place among the blocks is found by halving.
 */
final class HashBuckets {
    private record Fields(FieldSlot table, FieldSlot hash, FieldSlot key, FieldSlot value, FieldSlot next) {
        static Fields of(Class<?> map, String value) {
            Class<?> node = Classes.jdkClass(map.getName() + "$Node");
            return new Fields(
                    FieldSlot.of(map, "table"),
                    FieldSlot.of(node, "hash"),
                    FieldSlot.of(node, "key"),
                    FieldSlot.of(node, value),
                    FieldSlot.of(node, "next"));
        }
    }

    private static final Fields PLAIN = Fields.of(HashMap.class, "value");
    private static final Fields CONCURRENT = Fields.of(ConcurrentHashMap.class, "val");
    private static final FieldSlot MAP_OF_SET = FieldSlot.of(HashSet.class, "map");

    private final Map<?, ?> map;
    private final Fields fields;
    private final @Nullable Object[] table;

    /** How many parts an entry has. */
    private final int stride;

    private HashBuckets(Map<?, ?> map, Fields fields, @Nullable Object[] table, int stride) {
        this.map = map;
        this.fields = fields;
        this.table = table;
        this.stride = stride;
    }

    static @Nullable HashBuckets maybeOf(Object value) {
        boolean isSet = value.getClass() == HashSet.class;
        Object map = isSet ? MAP_OF_SET.require(value) : value;
        Fields fields =
                map.getClass() == HashMap.class ? PLAIN : map.getClass() == ConcurrentHashMap.class ? CONCURRENT : null;
        return fields != null && fields.table.get(map) instanceof Object[] table
                ? new HashBuckets((Map<?, ?>) map, fields, table, isSet ? 1 : 2)
                : null;
    }

    /** False once the table has grown, or if a value has spans of its own. */
    boolean fit(List<Span> children) {
        return !hasGrown()
                && !children.isEmpty()
                && children.stream().allMatch(child -> child instanceof Block && child.parts.length % stride == 0);
    }

    boolean hasGrown() {
        return fields.table.get(map) != table;
    }

    int partCount() {
        return stride * map.size();
    }

    /** Gives the blocks the entries that are now in the bucket of this hash code. */
    void refresh(List<Span> blocks, int hash) {
        int bucket = bucket(hash);
        @Nullable Object[] entries = entriesIn(bucket);
        int first = 0;
        for (int last = blocks.size() - 1; first < last; ) {
            int middle = (first + last + 1) >>> 1;
            if (firstBucket(blocks.get(middle)) < bucket) {
                first = middle;
            } else {
                last = middle - 1;
            }
        }
        replace(blocks.get(first), bucket, entries);
        for (int at = first + 1; at < blocks.size() && firstBucket(blocks.get(at)) == bucket; at++) {
            replace(blocks.get(at), bucket, TypeCodec.NO_PARTS);
        }
    }

    @Nullable
    Object firstNode(int hash) {
        return table[bucket(hash)];
    }

    private @Nullable Object[] entriesIn(int bucket) {
        List<@Nullable Object> entries = new ArrayList<>();
        for (Object node = table[bucket]; node != null; node = fields.next.get(node)) {
            // A concurrent map marks a tree, or a bucket that is moving, with a negative hash.
            require(fields == PLAIN || fields.hash.bits(node) >= 0);
            entries.add(fields.key.get(node));
            if (stride == 2) {
                entries.add(fields.value.get(node));
            }
        }
        return entries.toArray();
    }

    private void replace(Span block, int bucket, @Nullable Object[] entries) {
        firstBucket(block);
        @Nullable Object[] old = block.parts;
        int from = 0;
        while (from < old.length && bucketOf(old[from]) < bucket) {
            from += stride;
        }
        int to = from;
        while (to < old.length && bucketOf(old[to]) == bucket) {
            to += stride;
        }
        @Nullable Object[] parts = Arrays.copyOf(old, old.length - (to - from) + entries.length);
        System.arraycopy(entries, 0, parts, from, entries.length);
        System.arraycopy(old, to, parts, from + entries.length, old.length - to);
        block.parts = parts;
        block.dirty = true;
    }

    private int firstBucket(Span span) {
        Block block = (Block) span;
        if (block.firstBucket < 0) {
            block.firstBucket = bucketOf(block.parts[0]);
        }
        return block.firstBucket;
    }

    private int bucketOf(@Nullable Object key) {
        require(hasFixedHash(key));
        return bucket(Objects.hashCode(key));
    }

    private int bucket(int hash) {
        return (hash ^ (hash >>> 16)) & (table.length - 1);
    }

    /** Whether the key's hash code can never change, and is worked out by no code of the application's. */
    static boolean hasFixedHash(@Nullable Object key) {
        return key == null
                || key instanceof String
                || key instanceof Enum
                || key instanceof UUID
                || Primitive.ofBox(key.getClass()) != Primitive.NONE
                || (HashedFields.hasDerivedHash(key)
                        && HashedFields.valuesOf(key).stream().allMatch(HashBuckets::hasFixedHash));
    }
}
