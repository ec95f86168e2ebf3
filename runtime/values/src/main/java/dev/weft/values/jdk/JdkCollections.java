package dev.weft.values.jdk;

import static dev.weft.values.codec.TypeCodec.REFILLABLE;
import static dev.weft.values.codec.TypeCodec.SETTLES;

import dev.weft.jdk.JdkField;
import dev.weft.values.codec.Entering;
import dev.weft.values.codec.FunctionCodec;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.Text;
import dev.weft.values.format.ValueException;
import dev.weft.values.naming.AppClasses;
import dev.weft.values.naming.UnsupportedTypes;
import dev.weft.values.reflect.FieldSlot;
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
import java.util.PriorityQueue;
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
import java.util.function.UnaryOperator;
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

    static @Nullable TypeCodec maybeCodec(String name, AppClasses classes) {
        return switch (name.substring("java.util.".length())) {
            case "ArrayList" -> new CollectionCodec(name, REFILLABLE, ArrayList::new);
            case "LinkedList" -> new CollectionCodec(name, REFILLABLE, LinkedList::new);
            case "ArrayDeque" -> new CollectionCodec(name, REFILLABLE, ArrayDeque::new);
            case "Vector" -> vectors(name, Vector::new);
            case "Stack" -> vectors(name, Stack::new);
            case "LinkedHashSet" -> new CollectionCodec(name, KEYED, LinkedHashSet::new);
            case "LinkedHashMap" -> linkedHashMaps(name);
            case "HashMap", "HashSet", "Hashtable", "Properties", "concurrent.ConcurrentHashMap" ->
                HashTables.codec(name);
            case "TreeMap" -> sorted(TreeMap.class, JdkField.TREE_MAP_COMPARATOR, TreeMap::new);
            case "TreeSet" ->
                sortedSets(TreeSet.class, JdkField.TREE_SET_MAP, JdkField.TREE_MAP_COMPARATOR, TreeSet::new);
            case "PriorityQueue" -> sorted(PriorityQueue.class, JdkField.PRIORITY_QUEUE_COMPARATOR, PriorityQueue::new);
            case "EnumMap" -> enumMaps(name, classes);
            case "EnumSet" -> enumSets(name, classes);
            case "concurrent.CopyOnWriteArrayList" -> new CollectionCodec(name, REFILLABLE, CopyOnWriteArrayList::new);
            case "concurrent.ConcurrentLinkedQueue" ->
                new CollectionCodec(name, REFILLABLE, ConcurrentLinkedQueue::new);
            case "concurrent.ConcurrentLinkedDeque" ->
                new CollectionCodec(name, REFILLABLE, ConcurrentLinkedDeque::new);
            case "concurrent.LinkedTransferQueue" -> new CollectionCodec(name, REFILLABLE, LinkedTransferQueue::new);
            case "concurrent.LinkedBlockingQueue" ->
                bounded(LinkedBlockingQueue.class, JdkField.LINKED_QUEUE_CAPACITY, LinkedBlockingQueue::new);
            case "concurrent.LinkedBlockingDeque" ->
                bounded(LinkedBlockingDeque.class, JdkField.LINKED_DEQUE_CAPACITY, LinkedBlockingDeque::new);
            case "concurrent.ArrayBlockingQueue" -> arrayQueues(name);
            case "concurrent.DelayQueue" -> delayQueues();
            case "concurrent.PriorityBlockingQueue" ->
                sorted(
                        PriorityBlockingQueue.class,
                        JdkField.PRIORITY_BLOCKING_QUEUE_COMPARATOR,
                        PriorityBlockingQueue::new);
            case "concurrent.ConcurrentSkipListMap" ->
                sorted(ConcurrentSkipListMap.class, JdkField.SKIP_LIST_MAP_COMPARATOR, ConcurrentSkipListMap::new);
            case "concurrent.ConcurrentSkipListSet" ->
                sortedSets(
                        ConcurrentSkipListSet.class,
                        JdkField.SKIP_LIST_SET_MAP,
                        JdkField.SKIP_LIST_MAP_COMPARATOR,
                        ConcurrentSkipListSet::new);
            case "concurrent.ConcurrentHashMap$KeySetView" -> keySets(name);
            default -> null;
        };
    }

    private static TypeCodec sorted(Class<?> type, JdkField comparator, Supplier<Object> empty) {
        return new OrderedCodec(type, empty, FieldSlot.of(comparator), UnaryOperator.identity(), true);
    }

    private static TypeCodec delayQueues() {
        FieldSlot heap = FieldSlot.of(JdkField.DELAY_QUEUE_HEAP);
        return new OrderedCodec(
                DelayQueue.class,
                DelayQueue::new,
                FieldSlot.of(JdkField.PRIORITY_QUEUE_COMPARATOR),
                heap::require,
                false);
    }

    /** A sorted set is the keys of a map, and its views are sets of the same class over views of the map. */
    private static TypeCodec sortedSets(
            Class<?> type, JdkField backingMap, JdkField comparator, Supplier<Object> empty) {
        FieldSlot map = FieldSlot.of(backingMap);
        Class<?> mapType = comparator.get().getDeclaringClass();
        UnaryOperator<Object> owner = set -> {
            Object backing = map.require(set);
            if (backing.getClass() != mapType) {
                throw UnsupportedTypes.ofView(set);
            }
            return backing;
        };
        return new OrderedCodec(type, empty, FieldSlot.of(comparator), owner, true);
    }

    private static TypeCodec linkedHashMaps(String name) {
        FieldSlot accessOrder = FieldSlot.of(JdkField.LINKED_MAP_ACCESS_ORDER);
        return configured(
                name, KEYED, (map, writer) -> writer.out().bool(accessOrder.bits(map) != 0), (head, reader) -> {
                    boolean isByUse = head.bool();
                    if (isByUse) {
                        Entering.note(Entering.ACCESS_ORDER);
                    }
                    return new LinkedHashMap<>(16, 0.75f, isByUse);
                });
    }

    private static TypeCodec bounded(Class<?> type, JdkField bound, IntFunction<Object> empty) {
        FieldSlot capacity = FieldSlot.of(bound);
        return configured(
                type.getName(),
                REFILLABLE,
                (queue, writer) -> writer.out().varint(capacity.bits(queue)),
                (head, reader) -> empty.apply(head.count()));
    }

    private static TypeCodec arrayQueues(String name) {
        FieldSlot items = FieldSlot.of(JdkField.ARRAY_QUEUE_ITEMS);
        FieldSlot lock = FieldSlot.of(JdkField.ARRAY_QUEUE_LOCK);
        return new CollectionCodec(name, REFILLABLE) {
            @Override
            public @Nullable Object[] write(Object queue, WriteContext writer) {
                int capacity = Array.getLength(items.require(queue));
                writer.countQueuePlaces(capacity);
                writer.out().varint(capacity).bool(((ReentrantLock) lock.require(queue)).isFair());
                return super.write(queue, writer);
            }

            @Override
            public Object create(In head, int parts, ReadContext reader) {
                return new ArrayBlockingQueue<>(reader.queueCapacity(head.count()), head.bool());
            }

            @Override
            public void settle(GraphNode node) {
                ReentrantLock held = barge(node.value());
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

    private static TypeCodec vectors(String name, Supplier<Object> empty) {
        FieldSlot elements = FieldSlot.of(JdkField.VECTOR_ELEMENTS);
        FieldSlot count = FieldSlot.of(JdkField.VECTOR_COUNT);
        FieldSlot increment = FieldSlot.of(JdkField.VECTOR_INCREMENT);
        return new CollectionCodec(name, 0, empty) {
            @Override
            public @Nullable Object[] write(Object vector, WriteContext writer) {
                Object[] places = (Object[]) elements.require(vector);
                writer.out().varint(places.length).i32((int) increment.bits(vector));
                return Arrays.copyOf(places, (int) count.bits(vector), Object[].class);
            }

            // Release 0.2.0 wrote no capacity.
            @Override
            public Object create(In head, int parts, ReadContext reader) {
                Object vector = super.create(head, parts, reader);
                if (head.remaining() > 0) {
                    elements.set(vector, new Object[reader.tableSize(head.count(), parts)]);
                    increment.setBits(vector, head.i32());
                }
                return vector;
            }
        };
    }

    private static TypeCodec enumMaps(String name, AppClasses classes) {
        FieldSlot type = FieldSlot.of(JdkField.ENUM_MAP_KEY_TYPE);
        return configured(
                name,
                REFILLABLE,
                (map, writer) -> writer.text(((Class<?>) type.require(map)).getName()),
                (head, reader) -> new EnumMap(enumType(head, classes)));
    }

    private static TypeCodec enumSets(String name, AppClasses classes) {
        FieldSlot type = FieldSlot.of(JdkField.ENUM_SET_ELEMENT_TYPE);
        return configured(
                name,
                REFILLABLE,
                (set, writer) -> writer.text(((Class<?>) type.require(set)).getName()),
                (head, reader) -> EnumSet.noneOf(enumType(head, classes)));
    }

    private static Class enumType(In head, AppClasses classes) {
        Class<?> type = classes.classNamed(Text.read(head));
        if (!type.isEnum()) {
            throw new ValueException(type.getName() + " is no longer an enum. Put it back as it was");
        }
        return type;
    }

    /** A collection whose head holds the arguments of its constructor. */
    private static TypeCodec configured(
            String name, int traits, BiConsumer<Object, WriteContext> head, BiFunction<In, ReadContext, Object> empty) {
        return new CollectionCodec(name, traits) {
            @Override
            public @Nullable Object[] write(Object value, WriteContext writer) {
                head.accept(value, writer);
                return super.write(value, writer);
            }

            @Override
            public Object create(In in, int parts, ReadContext reader) {
                return empty.apply(in, reader);
            }
        };
    }

    /** {@link ConcurrentHashMap#newKeySet} is written with its map. A map's plain key set, which cannot add, is a view. */
    private static TypeCodec keySets(String name) {
        FieldSlot map = FieldSlot.of(JdkField.CONCURRENT_KEYS_MAP);
        FieldSlot mapped = FieldSlot.of(JdkField.CONCURRENT_KEYS_VALUE);
        return FunctionCodec.<ConcurrentHashMap.KeySetView<?, ?>>object(
                name,
                0,
                (set, writer) -> {
                    if (set.getMappedValue() == null) {
                        throw UnsupportedTypes.ofView(set);
                    }
                    return new Object[] {set.getMap(), set.getMappedValue()};
                },
                (head, parts, reader) -> ConcurrentHashMap.newKeySet(),
                (set, node) -> {
                    map.set(set, node.parts()[0]);
                    mapped.set(set, node.parts()[1]);
                });
    }
}
