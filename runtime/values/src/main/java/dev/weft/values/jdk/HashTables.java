package dev.weft.values.jdk;

import dev.weft.jdk.JdkField;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Hash collections are read with the table size that they had, since their order follows from it. */
@SuppressWarnings({"JdkObsolete", "unchecked"})
final class HashTables {
    private static final int TRAITS = TypeCodec.REFILLABLE | TypeCodec.SETTLES;
    private static final int DEFAULT_SIZE = 16;

    /** Adding makes no bucket a tree before it has this many keys. */
    private static final int FEWEST_IN_A_TREE = 8;

    private HashTables() {}

    static TypeCodec codec(String name) {
        return switch (name) {
            case "java.util.Hashtable" -> new Legacy(name);
            case "java.util.concurrent.ConcurrentHashMap" -> new Concurrent(name, TRAITS, ConcurrentHashMap::new, null);
            case "java.util.Properties" -> new Settings(name);
            default -> new Plain(name);
        };
    }

    /** Until a map has a table, a field holds the size that it will have, or zero for the default. */
    private static long size(@Nullable Object table, long planned) {
        return table != null ? ((Object[]) table).length : planned > 0 ? planned : DEFAULT_SIZE;
    }

    /** A load factor near zero would let a few entries grow a table without bound. */
    private static float loadFactor(In head) {
        return Math.max(0.05f, Float.intBitsToFloat(head.i32()));
    }

    private static final class Plain extends CollectionCodec {
        private static final FieldSlot TABLE = FieldSlot.of(JdkField.HASH_MAP_TABLE);
        private static final FieldSlot THRESHOLD = FieldSlot.of(JdkField.HASH_MAP_THRESHOLD);
        private static final FieldSlot LOAD_FACTOR = FieldSlot.of(JdkField.HASH_MAP_LOAD_FACTOR);
        private static final FieldSlot MAP = FieldSlot.of(JdkField.HASH_SET_MAP);

        private final boolean isSet;

        Plain(String name) {
            super(name, TRAITS);
            isSet = name.equals(HashSet.class.getName());
        }

        @Override
        public @Nullable Object[] write(Object value, WriteContext writer) {
            Object map = isSet ? MAP.require(value) : value;
            writer.out().varint(size(TABLE.get(map), THRESHOLD.bits(map))).i32((int) LOAD_FACTOR.bits(map));
            if (isSet) {
                return super.write(value, writer);
            }
            MapListing listing = MapListing.of((HashMap<?, ?>) value);
            if (!listing.hasPlainKeys) {
                finishKeys(value, listing.parts, writer);
            }
            return listing.parts;
        }

        @Override
        public Object create(In head, int parts, ReadContext reader) {
            int size = reader.tableSize(head.count(), parts);
            return isSet ? new HashSet<>(size, loadFactor(head)) : new HashMap<>(size, loadFactor(head));
        }

        @Override
        public void settle(GraphNode node) {
            refill(node.value(), node.parts());
        }

        @Override
        public boolean fillNew(Object collection, @Nullable Object[] parts) {
            refill(collection, parts);
            return hasAll(collection, parts);
        }

        private void refill(Object collection, @Nullable Object[] parts) {
            addKeys(collection, parts);
            if (parts.length >= FEWEST_IN_A_TREE) {
                TreeBuckets.PLAIN.order(
                        TABLE.get(isSet ? MAP.require(collection) : collection), () -> keys(collection, parts));
            }
        }

        private void addKeys(Object collection, @Nullable Object[] parts) {
            if (isSet || parts.length <= 2) {
                addAll(collection, parts);
                return;
            }
            // merge and compute leave a table one entry over its threshold, where put would grow it.
            var map = (HashMap<@Nullable Object, @Nullable Object>) collection;
            int last = parts.length - 2;
            map.clear();
            for (int i = 0; i < last; i += 2) {
                map.put(parts[i], parts[i + 1]);
            }
            long threshold = THRESHOLD.bits(map);
            boolean isFull = map.size() >= threshold;
            if (isFull) {
                THRESHOLD.setBits(map, threshold + 1);
            }
            map.put(parts[last], parts[last + 1]);
            if (isFull && THRESHOLD.bits(map) == threshold + 1) {
                THRESHOLD.setBits(map, threshold);
            }
        }
    }

    private static class Concurrent extends CollectionCodec {
        private static final FieldSlot TABLE = FieldSlot.of(JdkField.CONCURRENT_MAP_TABLE);
        private static final FieldSlot PLANNED = FieldSlot.of(JdkField.CONCURRENT_MAP_SIZE_CONTROL);

        Concurrent(String name, int traits, Supplier<Object> empty, @Nullable FieldSlot first) {
            super(name, traits, empty, first);
        }

        /** The ConcurrentHashMap that has the value's entries. */
        Object mapOf(Object value) {
            return value;
        }

        @Override
        public @Nullable Object[] write(Object value, WriteContext writer) {
            writer.out().varint(size(TABLE.get(mapOf(value)), PLANNED.bits(mapOf(value))));
            return super.write(value, writer);
        }

        /** Release 0.2.0 wrote no size for Properties. */
        @Override
        public Object create(In head, int parts, ReadContext reader) {
            Object value = super.create(head, parts, reader);
            if (head.remaining() > 0) {
                PLANNED.setBits(mapOf(value), Integer.highestOneBit(reader.tableSize(head.count(), parts)));
            }
            return value;
        }

        @Override
        public void settle(GraphNode node) {
            super.settle(node);
            TreeBuckets.CONCURRENT.order(TABLE.get(mapOf(node.value())), () -> keys(node));
        }
    }

    private static final class Settings extends Concurrent {
        private static final FieldSlot MAP = FieldSlot.of(JdkField.PROPERTIES_MAP);

        Settings(String name) {
            super(name, SETTLES, Properties::new, FieldSlot.of(JdkField.PROPERTIES_DEFAULTS));
        }

        @Override
        Object mapOf(Object value) {
            return MAP.require(value);
        }
    }

    private static final class Legacy extends CollectionCodec {
        private static final FieldSlot TABLE = FieldSlot.of(JdkField.HASHTABLE_TABLE);
        private static final FieldSlot LOAD_FACTOR = FieldSlot.of(JdkField.HASHTABLE_LOAD_FACTOR);

        Legacy(String name) {
            super(name, SETTLES);
        }

        /** In reverse, since a new entry goes to the front of its bucket. */
        @Override
        public @Nullable Object[] write(Object value, WriteContext writer) {
            writer.out().varint(size(TABLE.get(value), 0)).i32((int) LOAD_FACTOR.bits(value));
            List<Object> parts = new ArrayList<>();
            for (var entry : ((Map<?, ?>) value).entrySet()) {
                parts.add(entry.getValue());
                parts.add(entry.getKey());
            }
            Object[] reversed = parts.reversed().toArray();
            finishKeys(value, reversed, writer);
            return reversed;
        }

        @Override
        public Object create(In head, int parts, ReadContext reader) {
            return new Hashtable<>(reader.tableSize(head.count(), parts), loadFactor(head));
        }
    }
}
