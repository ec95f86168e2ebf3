package dev.weft.values.jdk;

import dev.weft.jdk.JdkField;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.RawMemory;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The keys and values of a {@link HashMap}, in turn. A large map's nodes lie all over the heap, and the map would wait for each by
 * itself. So they are fetched a little ahead, many at once. That only warms the cache: the map still lists itself.
 */
final class MapListing implements BiConsumer<@Nullable Object, @Nullable Object> {
    private static final int LARGE_SIZE = 4096;
    private static final int BUCKETS_AT_ONCE = 256;

    private static final FieldSlot TABLE = FieldSlot.of(JdkField.HASH_MAP_TABLE);
    private static final long KEY = FieldSlot.of(JdkField.HASH_NODE_KEY).offset();
    private static final long NEXT = FieldSlot.of(JdkField.HASH_NODE_NEXT).offset();

    final @Nullable Object[] parts;

    /** Whether all keys are strings, integers or longs. Those need no check, which would fetch each of them again. */
    boolean hasPlainKeys = true;

    private @Nullable Object[] table = CollectionCodec.NO_PARTS;
    private @Nullable Object[] nodes = CollectionCodec.NO_PARTS;
    private @Nullable Object[] keys = CollectionCodec.NO_PARTS;
    private int listed;
    private int fetchedParts;
    private int fetchedBuckets;

    @SuppressWarnings("unused") // keeps the compiler from dropping the reads
    private int sink;

    private MapListing(int size) {
        parts = new Object[2 * size];
    }

    static MapListing of(Map<?, ?> map) {
        MapListing listing = new MapListing(map.size());
        if (map.size() >= LARGE_SIZE && map.getClass() == HashMap.class) {
            listing.table = (Object[]) TABLE.require(map);
            listing.keys = new Object[BUCKETS_AT_ONCE];
            listing.nodes = new Object[BUCKETS_AT_ONCE];
        }
        map.forEach(listing);
        if (listing.listed != listing.parts.length) {
            throw new ConcurrentModificationException();
        }
        return listing;
    }

    @Override
    public void accept(@Nullable Object key, @Nullable Object value) {
        if (listed < parts.length) {
            parts[listed] = key;
            parts[listed + 1] = value;
        }
        listed += 2;
        hasPlainKeys &= key instanceof String || key instanceof Integer || key instanceof Long;
        while (fetchedParts <= listed && fetchedBuckets < table.length) {
            fetchAhead();
        }
    }

    /** Takes the first node of each of the next buckets, then the second, and so on. */
    private void fetchAhead() {
        int count = Math.min(BUCKETS_AT_ONCE, table.length - fetchedBuckets);
        System.arraycopy(table, fetchedBuckets, nodes, 0, count);
        fetchedBuckets += count;
        for (count = dropNulls(count); count > 0; count = dropNulls(count)) {
            fetchedParts += 2 * count;
            for (int i = 0; i < count; i++) {
                Object node = Objects.requireNonNull(nodes[i]);
                keys[i] = RawMemory.getReference(node, KEY);
                nodes[i] = RawMemory.getReference(node, NEXT);
            }
            int sum = 0;
            for (int i = 0; i < count; i++) {
                Object key = keys[i];
                sum += key == null ? 0 : RawMemory.touch(key);
            }
            sink += sum;
        }
    }

    private int dropNulls(int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            Object node = nodes[i];
            nodes[kept] = node;
            kept += node == null ? 0 : 1;
        }
        return kept;
    }
}
