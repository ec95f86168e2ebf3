package dev.weft.values;

import dev.weft.values.Piece.Block;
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
final class Buckets {
    private record Fields(Slot table, Slot hash, Slot key, Slot value, Slot next) {
        static Fields of(Class<?> map, String value) {
            Class<?> node = Internals.jdkClass(map.getName() + "$Node");
            return new Fields(
                    Slot.of(map, "table"),
                    Slot.of(node, "hash"),
                    Slot.of(node, "key"),
                    Slot.of(node, value),
                    Slot.of(node, "next"));
        }
    }

    private static final Fields PLAIN = Fields.of(HashMap.class, "value");
    private static final Fields CONCURRENT = Fields.of(ConcurrentHashMap.class, "val");
    private static final Slot MAP_OF_SET = Slot.of(HashSet.class, "map");

    private final Map<?, ?> map;
    private final Fields fields;
    private final @Nullable Object[] table;

    /** How many parts an entry has. */
    private final int stride;

    private Buckets(Map<?, ?> map, Fields fields, @Nullable Object[] table, int stride) {
        this.map = map;
        this.fields = fields;
        this.table = table;
        this.stride = stride;
    }

    static @Nullable Buckets maybeOf(Object value) {
        boolean isSet = value.getClass() == HashSet.class;
        Object map = isSet ? MAP_OF_SET.require(value) : value;
        Fields fields =
                map.getClass() == HashMap.class ? PLAIN : map.getClass() == ConcurrentHashMap.class ? CONCURRENT : null;
        return fields != null && fields.table.get(map) instanceof Object[] table
                ? new Buckets((Map<?, ?>) map, fields, table, isSet ? 1 : 2)
                : null;
    }

    /** False once the table has grown, or if a value has pieces of its own. */
    boolean fit(List<Piece> children) {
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
    void refresh(List<Piece> blocks, int hash) {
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
            replace(blocks.get(at), bucket, Kind.NO_PARTS);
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
            Outline.require(fields == PLAIN || fields.hash.bits(node) >= 0);
            entries.add(fields.key.get(node));
            if (stride == 2) {
                entries.add(fields.value.get(node));
            }
        }
        return entries.toArray();
    }

    private void replace(Piece block, int bucket, @Nullable Object[] entries) {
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

    private int firstBucket(Piece piece) {
        Block block = (Block) piece;
        if (block.firstBucket < 0) {
            block.firstBucket = bucketOf(block.parts[0]);
        }
        return block.firstBucket;
    }

    private int bucketOf(@Nullable Object key) {
        Outline.require(hasFixedHash(key));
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
                || (KeptHashes.hasDerivedHash(key)
                        && KeptHashes.fieldsOf(key).stream().allMatch(Buckets::hasFixedHash));
    }
}
