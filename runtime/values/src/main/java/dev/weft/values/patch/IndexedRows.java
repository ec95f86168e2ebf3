package dev.weft.values.patch;

import dev.weft.jdk.JdkField;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.registry.CodecRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.PriorityQueue;
import java.util.Stack;
import java.util.Vector;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an array of references, or of a collection that lies in one. A report gives an index. How many elements the call has
 * inserted or removed there shows in the size at the next report, so the chunks always count for what the live collection has.
 */
@SuppressWarnings("JdkObsolete")
final class IndexedRows extends Rows {
    private static final FieldSlot LIST_ITEMS = FieldSlot.of(JdkField.ARRAY_LIST_ITEMS);
    private static final FieldSlot LIST_CURSOR = FieldSlot.of(JdkField.ARRAY_LIST_ITERATOR_CURSOR);
    private static final FieldSlot LIST_LAST = FieldSlot.of(JdkField.ARRAY_LIST_ITERATOR_LAST);
    private static final FieldSlot SUBLIST_OFFSET = FieldSlot.of(JdkField.ARRAY_SUBLIST_OFFSET);
    private static final FieldSlot VECTOR_ITEMS = FieldSlot.of(JdkField.VECTOR_ELEMENTS);
    private static final FieldSlot VECTOR_COUNT = FieldSlot.of(JdkField.VECTOR_COUNT);
    private static final FieldSlot DEQUE_ITEMS = FieldSlot.of(JdkField.ARRAY_DEQUE_ITEMS);
    private static final FieldSlot DEQUE_HEAD = FieldSlot.of(JdkField.ARRAY_DEQUE_HEAD);
    private static final FieldSlot DEQUE_LAST = FieldSlot.of(JdkField.ARRAY_DEQUE_ITERATOR_LAST);
    private static final FieldSlot HEAP_ITEMS = FieldSlot.of(JdkField.PRIORITY_QUEUE_ITEMS);
    private static final int NONE = -1;

    private final Supplier<Object> items;
    private final IntSupplier size;
    private final CodecRegistry codecs;

    /** A vector's head has its capacity. */
    private final int capacity;

    /** Where the last call may have inserted or removed. */
    private int resizedAt = NONE;

    /** The indexes of an array's chunk that was marked last, since a loop reports each of its stores. */
    private int markedFrom;

    private int markedTo;

    private IndexedRows(Shadow shadow, Supplier<Object> items, IntSupplier size, CodecRegistry codecs) {
        super(shadow);
        this.items = items;
        this.size = size;
        this.codecs = codecs;
        capacity = items().length;
    }

    static @Nullable IndexedRows maybeOf(Shadow shadow, CodecRegistry codecs) {
        Object value = shadow.value;
        Class<?> type = value.getClass();
        if (value instanceof Object[] array) {
            return new IndexedRows(shadow, () -> array, () -> array.length, codecs);
        } else if (type == Vector.class || type == Stack.class) {
            return new IndexedRows(
                    shadow, () -> VECTOR_ITEMS.require(value), () -> (int) VECTOR_COUNT.bits(value), codecs);
        }
        FieldSlot items = type == ArrayList.class
                ? LIST_ITEMS
                : type == ArrayDeque.class ? DEQUE_ITEMS : type == PriorityQueue.class ? HEAP_ITEMS : null;
        return items == null
                ? null
                : new IndexedRows(shadow, () -> items.require(value), ((Collection<?>) value)::size, codecs);
    }

    private @Nullable Object[] items() {
        return (Object[]) items.get();
    }

    private int head() {
        return shadow.value instanceof ArrayDeque ? (int) DEQUE_HEAD.bits(shadow.value) : 0;
    }

    @Override
    int size() {
        return size.getAsInt();
    }

    @Override
    Listing list(int first, int end, int start, int counted) {
        @Nullable Object[] ring = items();
        @Nullable Object[] parts = new Object[counted];
        int from = counted == 0 ? 0 : (int) (((long) head() + start) % ring.length);
        int beforeTurn = Math.min(counted, ring.length - from);
        System.arraycopy(ring, from, parts, 0, beforeTurn);
        System.arraycopy(ring, 0, parts, beforeTurn, counted - beforeTurn);
        return new Listing(parts, TypeCodec.NO_PARTS);
    }

    @Override
    boolean prepare() {
        if (!countLastCall() || (shadow.value instanceof Vector && items().length != capacity)) {
            return false;
        }
        if (shadow.value instanceof PriorityQueue) {
            followSifting();
        }
        return true;
    }

    @Override
    void adopt() {
        super.adopt();
        markedTo = 0;
    }

    // Reports

    @Override
    public void accept(int index) {
        if ((index < markedFrom || index >= markedTo) && index >= 0 && index < total) {
            Chunk chunk = chunkAt(index);
            mark(chunk);
            markedFrom = startOf(chunk.index);
            markedTo = markedFrom + chunk.counted;
        }
    }

    @Override
    void noteRange(int from, int to) {
        for (int at = Math.max(0, from); at < Math.min(to, total); at = markedTo) {
            accept(at);
        }
    }

    @Override
    boolean note(Change.Call call) {
        if (!countLastCall()) {
            return false;
        }
        Object receiver = Views.withoutLocks(call.receiver());
        if (receiver instanceof Iterator) {
            return at(cursorOf(receiver, call.change()));
        } else if (shadow.value instanceof Object[]) {
            return call.change() == Change.INDEX && Views.isArrayAsList(receiver) && at(call.index());
        } else if (SUBLIST_OFFSET.isOf(receiver)) {
            return at(inSublist(call, (int) SUBLIST_OFFSET.bits(receiver)));
        } else if (receiver != shadow.value) {
            return false;
        }
        return receiver instanceof PriorityQueue<?> heap ? noteInHeap(heap, call.change()) : at(indexOf(call));
    }

    private int indexOf(Change.Call call) {
        boolean topIsLast = shadow.value instanceof Vector;
        return switch (call.change()) {
            case INDEX -> call.index();
            case ADD, ADD_ALL -> total;
            case ADD_FIRST, TAKE_FIRST -> 0;
            case TAKE_LAST -> total - 1;
            case PUSH -> topIsLast ? total : 0;
            case POP -> topIsLast ? total - 1 : 0;
            default -> NONE;
        };
    }

    private static int inSublist(Change.Call call, int offset) {
        return switch (call.change()) {
            case INDEX -> offset + call.index();
            case CLEAR -> offset;
            default -> NONE;
        };
    }

    private int cursorOf(Object iterator, Change change) {
        if (LIST_LAST.isOf(iterator) && (change == Change.CURSOR || change == Change.ADD)) {
            return (int) (change == Change.ADD ? LIST_CURSOR : LIST_LAST).bits(iterator);
        } else if (DEQUE_LAST.isOf(iterator) && change == Change.CURSOR && DEQUE_LAST.bits(iterator) >= 0) {
            return Math.floorMod(DEQUE_LAST.bits(iterator) - head(), items().length);
        }
        return NONE;
    }

    /** The call replaces the element there, or inserts or removes some from there on. */
    private boolean at(int index) {
        if (index >= 0) {
            mark(chunkAt(index));
            resizedAt = Math.min(index, total);
        }
        return index >= 0;
    }

    /** False if the size has changed in a way that the last report does not explain. */
    private boolean countLastCall() {
        int more = size() - total;
        int at = resizedAt;
        resizedAt = NONE;
        if (more != 0 && (at == NONE || at - more > total)) {
            return false;
        }
        if (more > 0) {
            count(chunkAt(at), more);
        }
        while (more < 0) {
            Chunk chunk = chunkAt(at);
            int gone = Math.min(-more, startOf(chunk.index) + chunk.counted - at);
            mark(chunk);
            count(chunk, -gone);
            more += gone;
        }
        return true;
    }

    // Heaps

    private boolean noteInHeap(PriorityQueue<?> heap, Change change) {
        if (change == Change.ADD) {
            for (int at = total; at > 0; ) {
                at = (at - 1) / 2;
                mark(chunkAt(at));
            }
            return at(total);
        }
        return change == Change.TAKE_FIRST
                && Keys.ask(codecs, () -> markLeastChildren(Keys.orderOf(heap.comparator())))
                && at(total - 1);
    }

    /** The last element sinks from the root along these. */
    private boolean markLeastChildren(Comparator<@Nullable Object> order) {
        @Nullable Object[] heap = items();
        int left = total - 1;
        for (int at = 0; at < left; ) {
            mark(chunkAt(at));
            at = 2 * at + 1;
            at += at + 1 < left && order.compare(heap[at], heap[at + 1]) > 0 ? 1 : 0;
        }
        return true;
    }

    /** The comparator may have answered the heap otherwise than it answered the report. So a changed element's children count too. */
    private void followSifting() {
        @Nullable Object[] heap = items();
        for (int i = 0; i < dirty.size(); i++) {
            @Nullable Object[] stored = dirty.get(i).stored.parts();
            int start = startOf(dirty.get(i).index);
            for (int at = start; at < start + stored.length && 2 * at + 1 < total; at++) {
                if (heap[at] != stored[at - start]) {
                    mark(chunkAt(2 * at + 1));
                    mark(chunkAt(2 * at + 2));
                }
            }
        }
    }
}
