package dev.weft.values.jdk;

import dev.weft.Shared;
import dev.weft.model.UnansweredKeys;
import dev.weft.values.bytecode.CodeHashes;
import dev.weft.values.codec.DeferredOrders;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.KeyUse;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.ShallowCopier;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A sorted collection or a heap. It is filled in its saved order with no comparison, so nothing can throw, and ties and keys
 * that have changed stay where they were.
 *
 * <p>That order is wrong if the code behind it has been edited, so the head has a hash of that code. Where the hash differs or is
 * missing, the order is checked on the finished graph, and mended. Shared keys are {@linkplain KeyUse#PROBE probed} for that, and
 * only those that a probe cannot ask are called.
 */
@SuppressWarnings("unchecked")
public class OrderedCodec extends CollectionCodec {
    private static final Comparator<Object> APPEND = (_, _) -> 1;
    private static final Comparator<Object> NATURAL = (a, b) -> ((Comparable<Object>) a).compareTo(b);

    private static final int MOST_WRAPPERS = 16;

    /** Among the results of {@link #comparisons}. */
    private static final int THREW = 2;

    private final FieldSlot comparator;
    private final UnaryOperator<Object> owner;

    /** {@code owner} leads from a collection to the object that has the field {@code comparator}. */
    OrderedCodec(
            Class<?> type,
            Supplier<Object> empty,
            FieldSlot comparator,
            UnaryOperator<Object> owner,
            boolean takesComparator) {
        super(type.getName(), REFILLABLE | ORDERED, empty, takesComparator ? comparator : null);
        this.comparator = comparator;
        this.owner = owner;
    }

    @Override
    Object ownerOfFirst(Object value) {
        return owner.apply(value);
    }

    @Override
    public @Nullable Object[] write(Object value, WriteContext writer) {
        @Nullable Object[] parts = super.write(value, writer);
        int hash = hashOfOrder(parts);
        if (hash != 0 && !DeferredOrders.isUnchecked(value)) {
            writer.out().i32(hash);
        }
        return parts;
    }

    private boolean beginsWithShared(@Nullable Object[] parts) {
        Object key = parts.length > offset() ? parts[offset()] : null;
        return key != null && key.getClass().isAnnotationPresent(Shared.class);
    }

    /** Zero if there is nothing to compare, or no code of the application's in sight. */
    private int hashOfOrder(@Nullable Object[] parts) {
        if (parts.length <= offset() + 1) {
            return 0;
        }
        return hashOfCode(parts[offset()], 1) + 31 * (offset() == 0 ? 0 : hashOfCode(parts[0], MOST_WRAPPERS));
    }

    /** The JDK's comparators wrap the application's functions. */
    private static int hashOfCode(@Nullable Object value, int depth) {
        if (value == null || depth == 0) {
            return 0;
        }
        int hash = CodeHashes.ofApplication(value.getClass());
        if (value instanceof Comparator && Classes.isJdk(value.getClass())) {
            for (Field field : Fields.of(value.getClass())) {
                hash = 31 * hash + hashOfCode(Fields.getter(field).apply(value), depth - 1);
            }
        }
        return hash;
    }

    /** The hash ends the head. In format 2, another came before it if the keys were shared. */
    private boolean hasTodaysOrder(GraphNode node) {
        In head = node.head();
        return head.remaining() >= Integer.BYTES
                && Bytes.i32(head.array(), head.position() + head.remaining() - Integer.BYTES)
                        == hashOfOrder(node.parts());
    }

    @Override
    public void fill(GraphNode node, ReadContext reader) {
        append(node.value(), node.parts());
        if (!reader.isState() && !(node.value() instanceof Queue) && !beginsWithShared(node.parts())) {
            // The keys of a call get new identity hash codes, which may break a tree's ties. So the head proves
            // nothing.
            node.head().skip(node.head().remaining());
        }
    }

    @Override
    public void refillInPlace(Object collection, @Nullable Object[] parts) {
        append(collection, parts);
    }

    private void append(Object collection, @Nullable Object[] parts) {
        comparator.set(ownerOfFirst(collection), APPEND);
        addAll(collection, parts);
        comparator.set(ownerOfFirst(collection), offset() == 0 ? null : parts[0]);
    }

    @Override
    public boolean reorder(GraphNode node) {
        @Nullable Object[] saved = node.parts();
        @Nullable Object[] parts = saved;
        Object collection = node.value();
        boolean mayCall = DeferredOrders.mayCallKeys();
        boolean isDoubtful = !hasTodaysOrder(node);
        boolean checksLater =
                isDoubtful && DeferredOrders.isBeforeHook() && beginsWithShared(saved) && saved.length > offset() + 1;
        try {
            if (isDoubtful && KeyUse.PROBE.during(() -> hasMisplacedKey(collection, saved, mayCall))) {
                parts = (mayCall ? KeyUse.ORDER : KeyUse.PROBE).during(() -> sorted(collection, saved));
                checksLater = DeferredOrders.isBeforeHook();
            }
        } catch (RuntimeException e) {
            // Keys that cannot be compared stay where they were, as they do in one process.
            checksLater |= !mayCall && (UnansweredKeys.isNeedingBody(e) || UnansweredKeys.isAbsent(e));
        }
        if (checksLater) {
            Object guard = new Object();
            Object live = node.self();
            DeferredOrders.defer(live, () -> checkLater(live, collection, guard));
        }
        if (parts == node.parts() && !node.isReordered()) {
            return false;
        }
        append(node.value(), parts);
        node.setReordered(parts != node.parts());
        return true;
    }

    /**
     * The keys are called with no lock held. The order is put in only if the collection still has what was sorted.
     *
     * @param collection the live one, or its plain twin if that is of an application's subclass
     */
    private void checkLater(Object live, Object collection, Object guard) {
        ShallowCopier copier = new ShallowCopier(collection.getClass());
        Supplier<@Nullable Object[]> contents = () -> {
            if (live != collection) {
                copier.copy(live, collection);
            }
            return partsOf(collection);
        };
        while (true) {
            @Nullable Object[] before;
            synchronized (guard) {
                if (!DeferredOrders.isUnchecked(live)) {
                    return;
                }
                before = contents.get();
            }
            @Nullable Object[] after = before;
            try {
                if (hasMisplacedKey(collection, before, true)) {
                    after = KeyUse.ORDER.during(() -> sorted(collection, before));
                }
            } catch (RuntimeException _) {
                // Keys that cannot be compared stay where they were.
            }
            synchronized (guard) {
                if (DeferredOrders.isUnchecked(live)
                        && Arrays.equals(before, contents.get(), (a, b) -> a == b ? 0 : 1)) {
                    if (after != before) {
                        append(collection, after);
                        copier.copy(collection, live);
                    }
                    DeferredOrders.checked(live);
                }
            }
        }
    }

    /**
     * Probes the keys, and passes over those that are deleted or cannot be compared. One that a probe cannot ask is
     * called if {@code mayCall}; otherwise the probe's exception is thrown.
     */
    private boolean hasMisplacedKey(Object collection, @Nullable Object[] parts, boolean mayCall) {
        List<@Nullable Object> keys = keys(collection, parts);
        int answered = 0;
        for (int i = 1; i < keys.size(); i++) {
            Boolean misplaced = ask(keys.get(before(collection, i)), keys.get(i), order(parts), mayCall);
            if (misplaced == null && !(collection instanceof Queue) && answered < i - 1) {
                misplaced = ask(keys.get(answered), keys.get(i), order(parts), mayCall);
            }
            if (misplaced != null && misplaced) {
                return true;
            }
            answered = misplaced == null ? answered : i;
        }
        return false;
    }

    /** Whether the two keys are the wrong way round. Null if they cannot be compared. */
    private static @Nullable Boolean ask(
            @Nullable Object before, @Nullable Object key, Comparator<@Nullable Object> order, boolean mayCall) {
        try {
            return KeyUse.PROBE.during(() -> isMisplaced(before, key, order));
        } catch (RuntimeException e) {
            if (!UnansweredKeys.isNeedingBody(e)) {
                return null;
            }
            if (!mayCall) {
                throw e;
            }
        }
        try {
            return KeyUse.EXISTING.during(() -> isMisplaced(before, key, order));
        } catch (RuntimeException _) {
            return null;
        }
    }

    /** A comparator that never answers 0 gives ties the same sign both ways round, so each pair is asked twice. */
    private static boolean isMisplaced(
            @Nullable Object before, @Nullable Object key, Comparator<@Nullable Object> order) {
        return order.compare(before, key) > 0 && order.compare(key, before) < 0;
    }

    /** A save should make no call. */
    private static boolean hasShared(List<@Nullable Object> keys) {
        return keys.stream()
                .filter(Objects::nonNull)
                .map(Object::getClass)
                .distinct()
                .anyMatch(type -> type.isAnnotationPresent(Shared.class));
    }

    /** The place of the key that must not come after this one. */
    private static int before(Object collection, int place) {
        return collection instanceof Queue ? (place - 1) / 2 : place - 1;
    }

    private Comparator<@Nullable Object> order(@Nullable Object[] parts) {
        return (Comparator<@Nullable Object>) (offset() == 0 || parts[0] == null ? NATURAL : parts[0]);
    }

    private @Nullable Object[] sorted(Object collection, @Nullable Object[] parts) {
        List<@Nullable Object> all = Arrays.asList(parts);
        List<@Nullable Object> sorted = new ArrayList<>(all.subList(0, offset()));
        if (collection instanceof Queue) {
            Collection<@Nullable Object> heap = new PriorityQueue<>(order(parts));
            heap.addAll(keys(collection, parts));
            sorted.addAll(heap);
        } else {
            int stride = collection instanceof Map ? 2 : 1;
            IntStream.iterate(offset(), at -> at < parts.length, at -> at + stride)
                    .mapToObj(at -> all.subList(at, at + stride))
                    .sorted(Comparator.comparing(List::getFirst, order(parts)))
                    .forEach(sorted::addAll);
        }
        return sorted.toArray();
    }

    /** How each key compares with the one before it, if such a collection had these parts. */
    public List<Integer> comparisons(Object collection, @Nullable Object[] parts) {
        List<@Nullable Object> keys = keys(collection, parts);
        List<Integer> signs = new ArrayList<>();
        int count = hasShared(keys) ? 0 : keys.size();
        for (int i = 1; i < count; i++) {
            try {
                signs.add(Integer.signum(order(parts).compare(keys.get(before(collection, i)), keys.get(i))));
            } catch (RuntimeException _) {
                signs.add(THREW);
            }
        }
        return signs;
    }
}
