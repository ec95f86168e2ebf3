package dev.weft.values.undo;

import dev.weft.jdk.JdkField;
import dev.weft.values.reflect.FieldSlot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads where an iterator stands in an {@code ArrayDeque} or in one of the JDK's concurrent queues that keep their order. Those
 * iterators give no error after another thread's change: they remove nothing, or another element. It takes no lock.
 */
public final class QueueIterators {
    /** The fields in which the linked queues' iterators have the node that they would remove. */
    private static final List<FieldSlot> LAST_NODES = List.of(
            FieldSlot.of(JdkField.CONCURRENT_QUEUE_ITERATOR_LAST),
            FieldSlot.of(JdkField.CONCURRENT_DEQUE_ITERATOR_LAST),
            FieldSlot.of(JdkField.LINKED_QUEUE_ITERATOR_LAST),
            FieldSlot.of(JdkField.LINKED_DEQUE_ITERATOR_LAST),
            FieldSlot.of(JdkField.TRANSFER_QUEUE_ITERATOR_LAST));

    // Each class is a constant, so that the JIT can drop the tests for any other iterator.
    private static final Class<?> OF_CONCURRENT_QUEUE = ownerOf(JdkField.CONCURRENT_QUEUE_ITERATOR_LAST);
    private static final Class<?> OF_CONCURRENT_DEQUE = ownerOf(JdkField.CONCURRENT_DEQUE_ITERATOR_LAST);
    private static final Class<?> OF_LINKED_QUEUE = ownerOf(JdkField.LINKED_QUEUE_ITERATOR_LAST);
    private static final Class<?> OF_LINKED_DEQUE = ownerOf(JdkField.LINKED_DEQUE_ITERATOR_LAST);
    private static final Class<?> OF_TRANSFER_QUEUE = ownerOf(JdkField.TRANSFER_QUEUE_ITERATOR_LAST);
    private static final Class<?> OF_ARRAY_QUEUE = ownerOf(JdkField.ARRAY_QUEUE_ITERATOR_LAST);
    private static final Class<?> OF_ARRAY_DEQUE = ownerOf(JdkField.ARRAY_DEQUE_ITERATOR_LAST);

    private QueueIterators() {}

    private static Class<?> ownerOf(JdkField field) {
        return field.get().getDeclaringClass();
    }

    public static boolean includes(Object value) {
        return isOfAnArrayDeque(value)
                || OF_ARRAY_QUEUE.isInstance(value)
                || OF_CONCURRENT_QUEUE.isInstance(value)
                || OF_CONCURRENT_DEQUE.isInstance(value)
                || OF_LINKED_QUEUE.isInstance(value)
                || OF_LINKED_DEQUE.isInstance(value)
                || OF_TRANSFER_QUEUE.isInstance(value);
    }

    public static boolean isOfAnArrayDeque(Object value) {
        return OF_ARRAY_DEQUE.isInstance(value);
    }

    /** The node that the iterator would remove, if its queue has nodes. */
    public static @Nullable Object lastNode(Object iterator) {
        for (FieldSlot slot : LAST_NODES) {
            if (slot.field().getDeclaringClass().isInstance(iterator)) {
                return slot.get(iterator);
            }
        }
        return null;
    }

    /** Whether its {@code remove} would miss the element that it gave last. */
    public static boolean hasLostItsLast(Object iterator) {
        if (isOfAnArrayDeque(iterator)) {
            return InDeque.isShifted(iterator);
        }
        if (OF_ARRAY_QUEUE.isInstance(iterator)) {
            return InQueue.hasLostItsLast(iterator);
        }
        Object node = lastNode(iterator);
        return node != null && QueueNodes.isEmptyNode(node);
    }

    /** Whether the value is an iterator over an array, in which its last or its next element no longer has its slot. */
    public static boolean hasLostASlot(Object value) {
        return isOfAnArrayDeque(value)
                ? InDeque.isShifted(value)
                : OF_ARRAY_QUEUE.isInstance(value)
                        && (InQueue.hasLostItsLast(value) || InQueue.isTaken(value, intOf(InQueue.NEXT, value)));
    }

    private static int intOf(FieldSlot slot, Object owner) {
        return (int) slot.bits(owner);
    }

    private static final class InDeque {
        static final FieldSlot DEQUE = FieldSlot.of(JdkField.ARRAY_DEQUE_ITERATOR_DEQUE);
        static final FieldSlot CURSOR = FieldSlot.of(JdkField.ARRAY_DEQUE_ITERATOR_CURSOR);
        static final FieldSlot REMAINING = FieldSlot.of(JdkField.ARRAY_DEQUE_ITERATOR_REMAINING);
        static final FieldSlot LAST = FieldSlot.of(JdkField.ARRAY_DEQUE_ITERATOR_LAST);
        static final FieldSlot ITEMS = FieldSlot.of(JdkField.ARRAY_DEQUE_ITEMS);
        static final FieldSlot HEAD = FieldSlot.of(JdkField.ARRAY_DEQUE_HEAD);
        static final FieldSlot TAIL = FieldSlot.of(JdkField.ARRAY_DEQUE_TAIL);

        /** It stands where it should if it is as far from the deque's end as it has elements to give. */
        static boolean isShifted(Object iterator) {
            Object deque = DEQUE.require(iterator);
            int slots = ((Object[]) ITEMS.require(deque)).length;
            boolean ascends = iterator.getClass() == OF_ARRAY_DEQUE;
            int step = ascends ? 1 : -1;
            int end = ascends ? intOf(TAIL, deque) : intOf(HEAD, deque) - 1;
            int cursor = intOf(CURSOR, iterator);
            int last = intOf(LAST, iterator);
            return Math.floorMod(cursor + step * intOf(REMAINING, iterator) - end, slots) != 0
                    || (last >= 0 && Math.floorMod(last + step, slots) != cursor);
        }
    }

    private static final class InQueue {
        /** Stands for the slot of an element that the iterator knows to be gone. */
        static final int REMOVED = -2;

        static final FieldSlot QUEUE = FieldSlot.of(JdkField.ARRAY_QUEUE_ITERATOR_QUEUE);
        static final FieldSlot LAST = FieldSlot.of(JdkField.ARRAY_QUEUE_ITERATOR_LAST);
        static final FieldSlot LAST_ITEM = FieldSlot.of(JdkField.ARRAY_QUEUE_ITERATOR_LAST_ITEM);
        static final FieldSlot NEXT = FieldSlot.of(JdkField.ARRAY_QUEUE_ITERATOR_NEXT);
        static final FieldSlot SEEN_TAKE_INDEX = FieldSlot.of(JdkField.ARRAY_QUEUE_ITERATOR_TAKE_INDEX);
        static final FieldSlot SEEN_CYCLES = FieldSlot.of(JdkField.ARRAY_QUEUE_ITERATOR_CYCLES);
        static final FieldSlot ITEMS = FieldSlot.of(JdkField.ARRAY_QUEUE_ITEMS);
        static final FieldSlot TAKE_INDEX = FieldSlot.of(JdkField.ARRAY_QUEUE_TAKE_INDEX);
        static final FieldSlot ITERATORS = FieldSlot.of(JdkField.ARRAY_QUEUE_ITERATORS);
        static final FieldSlot CYCLES = FieldSlot.of(JdkField.ARRAY_QUEUE_CYCLES);

        /** An iterator that has reached its end no longer follows the takes, and removes its element only from the same slot. */
        static boolean hasLostItsLast(Object iterator) {
            int last = intOf(LAST, iterator);
            return (last >= 0 && intOf(SEEN_TAKE_INDEX, iterator) < 0)
                    ? ((Object[]) ITEMS.require(QUEUE.require(iterator)))[last] != LAST_ITEM.get(iterator)
                    : isTaken(iterator, last);
        }

        /** Whether the takes since the iterator last looked have passed that slot. */
        static boolean isTaken(Object iterator, int slot) {
            Object queue = QUEUE.require(iterator);
            Object iterators = ITERATORS.get(queue);
            if (slot < 0 || iterators == null) {
                return slot >= 0 || slot == REMOVED;
            }
            int slots = ((Object[]) ITEMS.require(queue)).length;
            int seen = intOf(SEEN_TAKE_INDEX, iterator);
            long cycles = intOf(CYCLES, iterators) - (long) intOf(SEEN_CYCLES, iterator);
            return cycles * slots + intOf(TAKE_INDEX, queue) - seen > Math.floorMod(slot - seen, slots);
        }
    }
}
