package dev.weft.values.patch;

import dev.weft.jdk.JdkField;
import dev.weft.values.reflect.FieldSlot;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How one of the JDK's collections of linked nodes lies in memory. Nothing here calls a method that a subclass could override. */
abstract class Chain {
    final Object collection;
    final FieldSlot key;

    /** Null for a list or a queue. */
    final @Nullable FieldSlot value;

    private Chain(Object collection, FieldSlot key, @Nullable FieldSlot value) {
        this.collection = collection;
        this.key = key;
        this.value = value;
    }

    static @Nullable Chain maybeOf(Object collection) {
        Class<?> type = collection.getClass();
        if (collection instanceof LinkedHashMap) {
            return new LinkedHash(collection);
        } else if (collection instanceof TreeMap) {
            return new Tree(collection);
        } else if (type == LinkedList.class) {
            return new Linked(collection);
        } else if (type == ConcurrentSkipListMap.class) {
            return new SkipList(collection);
        }
        return type == ConcurrentLinkedQueue.class ? new ConcurrentQueue(collection) : null;
    }

    abstract @Nullable Object first();

    /** Null also if nothing is ever taken from that end. */
    abstract @Nullable Object last();

    abstract @Nullable Object next(Object node);

    /** Or -1, if that would take a walk. */
    abstract int size();

    /** Gives the nodes that a put or a removal of this key may change, or come next to. It calls the key's methods. */
    void around(@Nullable Object wanted, Consumer<@Nullable Object> nodes) {}

    /** The same, for the removal of this node. */
    void aroundNode(Object node, Consumer<@Nullable Object> nodes) {
        nodes.accept(node);
    }

    static final class LinkedHash extends Chain {
        private static final FieldSlot HEAD = FieldSlot.of(JdkField.LINKED_MAP_HEAD);
        private static final FieldSlot TAIL = FieldSlot.of(JdkField.LINKED_MAP_TAIL);
        private static final FieldSlot AFTER = FieldSlot.of(JdkField.LINKED_MAP_NODE_AFTER);
        static final FieldSlot BEFORE = FieldSlot.of(JdkField.LINKED_MAP_NODE_BEFORE);

        private LinkedHash(Object map) {
            super(map, Buckets.PLAIN.key(), Buckets.PLAIN.value());
        }

        @Override
        @Nullable
        Object first() {
            return HEAD.get(collection);
        }

        @Override
        @Nullable
        Object last() {
            return TAIL.get(collection);
        }

        @Override
        @Nullable
        Object next(Object node) {
            return AFTER.get(node);
        }

        @Override
        int size() {
            return Buckets.sizeOf(collection);
        }

        @Override
        void around(@Nullable Object wanted, Consumer<@Nullable Object> nodes) {
            @Nullable Object[] table = Buckets.PLAIN.of(collection);
            bucket(table[Buckets.indexOfKey(wanted, table)], nodes);
        }

        @Override
        void aroundNode(Object node, Consumer<@Nullable Object> nodes) {
            @Nullable Object[] table = Buckets.PLAIN.of(collection);
            bucket(table[Buckets.PLAIN.indexOfNode(node, table)], nodes);
        }

        /** All of a bucket's nodes are replaced when it becomes a tree, or stops being one. */
        private static void bucket(@Nullable Object first, Consumer<@Nullable Object> nodes) {
            for (Object node = first; node != null; node = Buckets.PLAIN.next().get(node)) {
                nodes.accept(node);
            }
        }
    }

    static final class Tree extends Chain {
        private static final FieldSlot ROOT = FieldSlot.of(JdkField.TREE_MAP_ROOT);
        private static final FieldSlot SIZE = FieldSlot.of(JdkField.TREE_MAP_SIZE);
        private static final FieldSlot ORDER = FieldSlot.of(JdkField.TREE_MAP_COMPARATOR);
        private static final FieldSlot KEY = FieldSlot.of(JdkField.TREE_NODE_KEY);
        private static final FieldSlot VALUE = FieldSlot.of(JdkField.TREE_NODE_VALUE);
        private static final FieldSlot LEFT = FieldSlot.of(JdkField.TREE_NODE_LEFT);
        private static final FieldSlot RIGHT = FieldSlot.of(JdkField.TREE_NODE_RIGHT);
        private static final FieldSlot PARENT = FieldSlot.of(JdkField.TREE_NODE_PARENT);

        private Tree(Object map) {
            super(map, KEY, VALUE);
        }

        static boolean has(Object map, Object node) {
            return map instanceof TreeMap && PARENT.isOf(node) && furthest(node, PARENT) == ROOT.get(map);
        }

        private static @Nullable Object furthest(@Nullable Object from, FieldSlot link) {
            Object node = from;
            for (Object next = from; next != null; next = link.get(next)) {
                node = next;
            }
            return node;
        }

        @Override
        @Nullable
        Object first() {
            return furthest(ROOT.get(collection), LEFT);
        }

        @Override
        @Nullable
        Object last() {
            return furthest(ROOT.get(collection), RIGHT);
        }

        @Override
        @Nullable
        Object next(Object node) {
            if (RIGHT.get(node) != null) {
                return furthest(RIGHT.get(node), LEFT);
            }
            Object child = node;
            Object parent = PARENT.get(node);
            while (parent != null && RIGHT.get(parent) == child) {
                child = parent;
                parent = PARENT.get(parent);
            }
            return parent;
        }

        @Override
        int size() {
            return (int) SIZE.bits(collection);
        }

        @Override
        void around(@Nullable Object wanted, Consumer<@Nullable Object> nodes) {
            Comparator<@Nullable Object> order = Keys.orderOf(ORDER.get(collection));
            for (Object node = ROOT.get(collection); node != null; ) {
                int side = order.compare(wanted, KEY.get(node));
                Object child = side == 0 ? null : (side < 0 ? LEFT : RIGHT).get(node);
                if (child == null) {
                    aroundNode(node, nodes);
                }
                node = child;
            }
        }

        /** A node with two children stays, and takes the next one's key. */
        @Override
        void aroundNode(Object node, Consumer<@Nullable Object> nodes) {
            nodes.accept(node);
            nodes.accept(next(node));
        }
    }

    static final class Linked extends Chain {
        private static final FieldSlot FIRST = FieldSlot.of(JdkField.LINKED_LIST_FIRST);
        private static final FieldSlot LAST = FieldSlot.of(JdkField.LINKED_LIST_LAST);
        private static final FieldSlot ITEM = FieldSlot.of(JdkField.LINKED_LIST_NODE_ITEM);
        private static final FieldSlot NEXT = FieldSlot.of(JdkField.LINKED_LIST_NODE_NEXT);
        private static final FieldSlot PREVIOUS = FieldSlot.of(JdkField.LINKED_LIST_NODE_PREVIOUS);
        static final FieldSlot ITERATOR_NEXT = FieldSlot.of(JdkField.LINKED_LIST_ITERATOR_NEXT);

        private Linked(Object list) {
            super(list, ITEM, null);
        }

        @Override
        @Nullable
        Object first() {
            return FIRST.get(collection);
        }

        @Override
        @Nullable
        Object last() {
            return LAST.get(collection);
        }

        @Override
        @Nullable
        Object next(Object node) {
            return NEXT.get(node);
        }

        @Override
        int size() {
            return ((LinkedList<?>) collection).size();
        }

        /** It walks as far as the list itself is about to. */
        @Nullable
        Object nodeAt(int index) {
            boolean fromFirst = index < size() / 2;
            Object node = fromFirst ? first() : last();
            for (int steps = fromFirst ? index : size() - 1 - index; steps > 0 && node != null; steps--) {
                node = (fromFirst ? NEXT : PREVIOUS).get(node);
            }
            return node;
        }
    }

    static final class SkipList extends Chain {
        private static final FieldSlot HEAD = FieldSlot.of(JdkField.SKIP_LIST_HEAD);
        private static final FieldSlot ORDER = FieldSlot.of(JdkField.SKIP_LIST_MAP_COMPARATOR);
        private static final FieldSlot NODE = FieldSlot.of(JdkField.SKIP_LIST_INDEX_NODE);
        private static final FieldSlot DOWN = FieldSlot.of(JdkField.SKIP_LIST_INDEX_DOWN);
        private static final FieldSlot RIGHT = FieldSlot.of(JdkField.SKIP_LIST_INDEX_RIGHT);
        private static final FieldSlot KEY = FieldSlot.of(JdkField.SKIP_LIST_NODE_KEY);
        private static final FieldSlot VALUE = FieldSlot.of(JdkField.SKIP_LIST_NODE_VALUE);
        private static final FieldSlot NEXT = FieldSlot.of(JdkField.SKIP_LIST_NODE_NEXT);

        private SkipList(Object map) {
            super(map, KEY, VALUE);
        }

        @Override
        @Nullable
        Object first() {
            Object head = HEAD.get(collection);
            return head == null ? null : next(NODE.require(head));
        }

        @Override
        @Nullable
        Object last() {
            return lastBefore(null, (_, _) -> 1);
        }

        /** A node without a value has been removed, or is a marker. */
        @Override
        @Nullable
        Object next(Object node) {
            Object next = NEXT.get(node);
            while (next != null && VALUE.get(next) == null) {
                next = NEXT.get(next);
            }
            return next;
        }

        @Override
        int size() {
            return ((ConcurrentSkipListMap<?, ?>) collection).size();
        }

        @Override
        void around(@Nullable Object wanted, Consumer<@Nullable Object> nodes) {
            Object before = lastBefore(wanted, Keys.orderOf(ORDER.get(collection)));
            nodes.accept(before);
            nodes.accept(before == null ? null : next(before));
        }

        /** It may be the list's head, which has no key. */
        private @Nullable Object lastBefore(@Nullable Object wanted, Comparator<@Nullable Object> order) {
            Object node = null;
            for (Object index = HEAD.get(collection); index != null; index = DOWN.get(index)) {
                for (Object right = RIGHT.get(index); right != null; right = RIGHT.get(right)) {
                    Object there = NODE.require(right);
                    if (VALUE.get(there) != null) {
                        if (order.compare(wanted, KEY.get(there)) <= 0) {
                            break;
                        }
                        index = right;
                    }
                }
                node = NODE.get(index);
            }
            for (Object next;
                    node != null && (next = next(node)) != null && order.compare(wanted, KEY.get(next)) > 0; ) {
                node = next;
            }
            return node;
        }
    }

    static final class ConcurrentQueue extends Chain {
        private static final FieldSlot HEAD = FieldSlot.of(JdkField.CONCURRENT_QUEUE_HEAD);
        private static final FieldSlot ITEM = FieldSlot.of(JdkField.CONCURRENT_QUEUE_NODE_ITEM);
        private static final FieldSlot NEXT = FieldSlot.of(JdkField.CONCURRENT_QUEUE_NODE_NEXT);

        private ConcurrentQueue(Object queue) {
            super(queue, ITEM, null);
        }

        @Override
        @Nullable
        Object first() {
            return fromHere(HEAD.get(collection));
        }

        @Override
        @Nullable
        Object last() {
            return null;
        }

        @Override
        @Nullable
        Object next(Object node) {
            return fromHere(NEXT.get(node));
        }

        /** A node without an item has been removed. One that leads to itself has fallen off the front, as a reader can make it. */
        private @Nullable Object fromHere(@Nullable Object start) {
            Object node = start;
            while (node != null && ITEM.get(node) == null) {
                Object next = NEXT.get(node);
                node = next == node ? HEAD.get(collection) : next;
            }
            return node;
        }

        @Override
        int size() {
            return -1;
        }
    }
}
