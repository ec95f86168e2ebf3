package dev.weft.values;

import static dev.weft.values.Kind.REFILLABLE;
import static dev.weft.values.Kind.SETTLES;

import dev.weft.wire.In;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Properties;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's collections and maps, but for the wrappers, which are written field by field.
 *
 * <p>A thread that a snapshot has stopped may hold a collection's own monitor. So one that locks itself is read without
 * that, and an undoing replaces it instead of filling it again.
 */
@SuppressWarnings({"JdkObsolete", "unchecked", "rawtypes"})
final class JdkCollections {
    private static final int KEYED = REFILLABLE | SETTLES;

    private JdkCollections() {}

    static @Nullable Kind maybeKind(String name) {
        return switch (name.substring("java.util.".length())) {
            case "ArrayList" -> new CollectionKind(name, REFILLABLE, ArrayList::new);
            case "LinkedList" -> new CollectionKind(name, REFILLABLE, LinkedList::new);
            case "ArrayDeque" -> new CollectionKind(name, REFILLABLE, ArrayDeque::new);
            case "Vector" -> vectors(name, Vector::new);
            case "Stack" -> vectors(name, Stack::new);
            case "IdentityHashMap" ->
                new CollectionKind(name, REFILLABLE) {
                    @Override
                    Object create(In head, int parts, GraphReader reader) {
                        return reader.kinds.references.identityMap();
                    }

                    @Override
                    @Nullable
                    Object[] write(Object value, GraphWriter writer) {
                        ((Map<?, ?>) value).keySet().forEach(key -> requireIdentity(key, writer.kinds));
                        return super.write(value, writer);
                    }
                };
            case "LinkedHashSet" -> new CollectionKind(name, KEYED, LinkedHashSet::new);
            case "LinkedHashMap" -> linkedHashMaps(name);
            case "HashMap", "HashSet", "Hashtable", "concurrent.ConcurrentHashMap" -> HashTables.kind(name);
            case "Properties" ->
                new CollectionKind(name, SETTLES, Properties::new, Slot.of(Properties.class, "defaults"));
            case "TreeMap" -> sorted(TreeMap.class, TreeMap::new);
            case "TreeSet" -> sortedSets(TreeSet.class, TreeMap.class, TreeSet::new);
            case "PriorityQueue" -> sorted(PriorityQueue.class, PriorityQueue::new);
            case "EnumMap" -> enumMaps(name);
            case "EnumSet" -> enumSets(name);
            case "ImmutableCollections$List12",
                    "ImmutableCollections$ListN",
                    "ImmutableCollections$Set12",
                    "ImmutableCollections$SetN",
                    "ImmutableCollections$Map1",
                    "ImmutableCollections$MapN" -> new ImmutableKind(name);
            case "concurrent.CopyOnWriteArrayList" -> new CollectionKind(name, REFILLABLE, CopyOnWriteArrayList::new);
            case "concurrent.ConcurrentLinkedQueue" -> new CollectionKind(name, REFILLABLE, ConcurrentLinkedQueue::new);
            case "concurrent.ConcurrentLinkedDeque" -> new CollectionKind(name, REFILLABLE, ConcurrentLinkedDeque::new);
            case "concurrent.LinkedTransferQueue" -> new CollectionKind(name, REFILLABLE, LinkedTransferQueue::new);
            case "concurrent.LinkedBlockingQueue" -> bounded(LinkedBlockingQueue.class, LinkedBlockingQueue::new);
            case "concurrent.LinkedBlockingDeque" -> bounded(LinkedBlockingDeque.class, LinkedBlockingDeque::new);
            case "concurrent.ArrayBlockingQueue" -> arrayQueues(name);
            case "concurrent.DelayQueue" -> new CollectionKind(name, KEYED, DelayQueue::new);
            case "concurrent.PriorityBlockingQueue" -> sorted(PriorityBlockingQueue.class, PriorityBlockingQueue::new);
            case "concurrent.ConcurrentSkipListMap" -> sorted(ConcurrentSkipListMap.class, ConcurrentSkipListMap::new);
            case "concurrent.ConcurrentSkipListSet" ->
                sortedSets(ConcurrentSkipListSet.class, ConcurrentSkipListMap.class, ConcurrentSkipListSet::new);
            case "concurrent.ConcurrentHashMap$KeySetView" -> keySets(name);
            default -> null;
        };
    }

    private static void requireIdentity(@Nullable Object key, Kinds kinds) {
        Kind kind = key == null ? null : kinds.of(key.getClass());
        if (key != null
                && kind != null
                && !kind.hasIdentity
                && !(key instanceof Enum || key instanceof Class || kind instanceof ReferenceKind)) {
            throw new Unfit("an IdentityHashMap has a key of " + key.getClass().getName()
                    + ", whose identity a copy does" + " not keep. Use a HashMap");
        }
    }

    private static Kind sorted(Class<?> type, Supplier<Object> empty) {
        return new CollectionKind(type.getName(), KEYED, empty, Slot.of(type, "comparator"));
    }

    /** A sorted set is the keys of a map, and its views are sets of the same class over views of the map. */
    private static Kind sortedSets(Class<?> type, Class<?> mapType, Supplier<Object> empty) {
        Slot map = Slot.of(type, "m");
        return new CollectionKind(type.getName(), KEYED, empty, Slot.of(mapType, "comparator")) {
            @Override
            Object ownerOfFirst(Object set) {
                Object backing = map.require(set);
                if (backing.getClass() != mapType) {
                    throw Refusals.ofView(set);
                }
                return backing;
            }
        };
    }

    private static Kind linkedHashMaps(String name) {
        Slot accessOrder = Slot.of(LinkedHashMap.class, "accessOrder");
        return configured(
                name,
                KEYED,
                (map, writer) -> writer.out.bool(accessOrder.bits(map) != 0),
                (head, reader) -> new LinkedHashMap<>(16, 0.75f, head.bool()));
    }

    private static Kind bounded(Class<?> type, IntFunction<Object> empty) {
        Slot capacity = Slot.of(type, "capacity");
        return configured(
                type.getName(),
                REFILLABLE,
                (queue, writer) -> writer.out.varint(capacity.bits(queue)),
                (head, reader) -> empty.apply(head.count()));
    }

    private static Kind arrayQueues(String name) {
        Slot items = Slot.of(ArrayBlockingQueue.class, "items");
        Slot lock = Slot.of(ArrayBlockingQueue.class, "lock");
        return new CollectionKind(name, REFILLABLE) {
            @Override
            @Nullable
            Object[] write(Object queue, GraphWriter writer) {
                int capacity = Array.getLength(items.require(queue));
                writer.countQueuePlaces(capacity);
                ReentrantLock held = barge(queue);
                try {
                    writer.out.varint(capacity).bool(held.isFair());
                    return super.write(queue, writer);
                } finally {
                    held.unlock();
                }
            }

            @Override
            Object create(In head, int parts, GraphReader reader) {
                return new ArrayBlockingQueue<>(reader.queueCapacity(head.count()), head.bool());
            }

            @Override
            void settle(Node node) {
                ReentrantLock held = barge(node.value);
                try {
                    super.settle(node);
                } finally {
                    held.unlock();
                }
            }

            // A fair lock would otherwise go first to a waiter that the snapshot has stopped.
            private ReentrantLock barge(Object queue) {
                ReentrantLock own = (ReentrantLock) lock.require(queue);
                while (!own.tryLock()) {
                    Thread.yield();
                }
                return own;
            }
        };
    }

    private static Kind vectors(String name, Supplier<Object> empty) {
        Slot elements = Slot.of(Vector.class, "elementData");
        Slot count = Slot.of(Vector.class, "elementCount");
        return new CollectionKind(name, 0, empty) {
            @Override
            @Nullable
            Object[] write(Object vector, GraphWriter writer) {
                return Arrays.copyOf((Object[]) elements.require(vector), (int) count.bits(vector), Object[].class);
            }
        };
    }

    private static Kind enumMaps(String name) {
        Slot type = Slot.of(EnumMap.class, "keyType");
        return configured(
                name,
                REFILLABLE,
                (map, writer) -> writer.text(((Class<?>) type.require(map)).getName()),
                (head, reader) -> new EnumMap(enumType(head, reader)));
    }

    private static Kind enumSets(String name) {
        Slot type = Slot.of(EnumSet.class, "elementType");
        return configured(
                name,
                REFILLABLE,
                (set, writer) -> writer.text(((Class<?>) type.require(set)).getName()),
                (head, reader) -> EnumSet.noneOf(enumType(head, reader)));
    }

    private static Class enumType(In head, GraphReader reader) {
        Class<?> type = reader.kinds.classNamed(Text.read(head));
        if (!type.isEnum()) {
            throw new Unfit(type.getName() + " is no longer an enum. Put it back as it was");
        }
        return type;
    }

    /** A collection whose head holds the arguments of its constructor. */
    private static Kind configured(
            String name, int traits, BiConsumer<Object, GraphWriter> head, BiFunction<In, GraphReader, Object> empty) {
        return new CollectionKind(name, traits) {
            @Override
            @Nullable
            Object[] write(Object value, GraphWriter writer) {
                head.accept(value, writer);
                return super.write(value, writer);
            }

            @Override
            Object create(In in, int parts, GraphReader reader) {
                return empty.apply(in, reader);
            }
        };
    }

    /** {@link ConcurrentHashMap#newKeySet} is written with its map. A map's plain key set, which cannot add, is a view. */
    private static Kind keySets(String name) {
        Slot map = Slot.of(ConcurrentHashMap.KeySetView.class, "map");
        Slot mapped = Slot.of(ConcurrentHashMap.KeySetView.class, "value");
        return JdkKind.<ConcurrentHashMap.KeySetView<?, ?>>object(
                name,
                0,
                (set, writer) -> {
                    if (set.getMappedValue() == null) {
                        throw Refusals.ofView(set);
                    }
                    return new Object[] {set.getMap(), set.getMappedValue()};
                },
                (head, parts, reader) -> ConcurrentHashMap.newKeySet(),
                (set, node) -> {
                    map.set(set, node.parts[0]);
                    mapped.set(set, node.parts[1]);
                });
    }
}
