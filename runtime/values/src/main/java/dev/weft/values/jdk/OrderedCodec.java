package dev.weft.values.jdk;

import dev.weft.Shared;
import dev.weft.values.bytecode.CodeHashes;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.KeyUse;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.Unchecked;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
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
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A sorted collection or a heap. It is filled in its saved order with no comparison, so nothing can throw, and ties and keys
 * that have changed stay where they were.
 *
 * <p>That order is wrong if the code behind it has been edited, so the head has a hash of that code. Where the hash differs or is
 * missing, the order is checked on the finished graph, and mended. To compare shared keys is to call them, so for those the head begins with a
 * hash of the nearest classes alone. While that is the same, the order is only {@linkplain KeyUse#PROBE probed}.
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
        int hash = hashOfOrder(parts, CodeHashes::ofApplication);
        if (hash != 0 && !Boolean.TRUE.equals(Unchecked.COLLECTIONS.get(value))) {
            if (beginsWithShared(parts)) {
                writer.out().i32(hashOfOrder(parts, CodeHashes::ofClass));
            }
            writer.out().i32(hash);
        }
        return parts;
    }

    private boolean beginsWithShared(@Nullable Object[] parts) {
        Object key = parts.length > offset() ? parts[offset()] : null;
        return key != null && key.getClass().isAnnotationPresent(Shared.class);
    }

    /** Zero if there is nothing to compare, or no code of the application's in sight. */
    private int hashOfOrder(@Nullable Object[] parts, ToIntFunction<Class<?>> hash) {
        if (parts.length <= offset() + 1) {
            return 0;
        }
        return hashOfCode(parts[offset()], hash, 1)
                + 31 * (offset() == 0 ? 0 : hashOfCode(parts[0], hash, MOST_WRAPPERS));
    }

    /** The JDK's comparators wrap the application's functions. */
    private static int hashOfCode(@Nullable Object value, ToIntFunction<Class<?>> ofType, int depth) {
        if (value == null || depth == 0) {
            return 0;
        }
        int hash = ofType.applyAsInt(value.getClass());
        if (value instanceof Comparator && Classes.isJdk(value.getClass())) {
            for (Field field : Fields.of(value.getClass())) {
                hash = 31 * hash + hashOfCode(Fields.getter(field).apply(value), ofType, depth - 1);
            }
        }
        return hash;
    }

    private boolean mayHaveOtherOrder(GraphNode node) {
        @Nullable Object[] parts = node.parts();
        if (!beginsWithShared(parts)) {
            return !hasHash(node, 0, CodeHashes::ofApplication);
        }
        return !hasHash(node, 0, CodeHashes::ofClass)
                || (!hasHash(node, Integer.BYTES, CodeHashes::ofApplication)
                        && KeyUse.PROBE.during(() -> hasMisplacedKey(node.value(), parts)));
    }

    private boolean hasHash(GraphNode node, int at, ToIntFunction<Class<?>> hash) {
        In head = node.head();
        return head.remaining() >= at + Integer.BYTES
                && Bytes.i32(head.array(), head.position() + at) == hashOfOrder(node.parts(), hash);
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

    private void append(Object collection, @Nullable Object[] parts) {
        comparator.set(ownerOfFirst(collection), APPEND);
        addAll(collection, parts);
        comparator.set(ownerOfFirst(collection), offset() == 0 ? null : parts[0]);
    }

    @Override
    public boolean reorder(GraphNode node) {
        @Nullable Object[] saved = node.parts();
        @Nullable Object[] parts = saved;
        try {
            if (mayHaveOtherOrder(node)) {
                if (beginsWithShared(saved) && Unchecked.LATER.isBound()) {
                    Object collection = node.value();
                    Unchecked.COLLECTIONS.put(collection, true);
                    Unchecked.LATER.get().add(() -> {
                        if (KeyUse.ORDER.during(() -> isOutOfOrder(collection, saved))) {
                            append(collection, KeyUse.ORDER.during(() -> sorted(collection, saved)));
                        }
                        Unchecked.COLLECTIONS.put(collection, false);
                    });
                    return false;
                }
                parts = KeyUse.ORDER.during(
                        () -> isOutOfOrder(node.value(), saved) ? sorted(node.value(), saved) : saved);
            }
        } catch (RuntimeException _) {
            // Keys that cannot be compared stay where they were, as they do in one process.
        }
        if (parts == node.parts() && !node.isReordered()) {
            return false;
        }
        append(node.value(), parts);
        node.setReordered(parts != node.parts());
        return true;
    }

    private boolean isOutOfOrder(Object collection, @Nullable Object[] parts) {
        List<@Nullable Object> keys = keys(collection, parts);
        for (int i = 1; i < keys.size(); i++) {
            if (isMisplaced(collection, keys, i, order(parts))) {
                return true;
            }
        }
        return false;
    }

    /** The same, but passes over the keys that cannot be compared. */
    private boolean hasMisplacedKey(Object collection, @Nullable Object[] parts) {
        List<@Nullable Object> keys = keys(collection, parts);
        return IntStream.range(1, keys.size()).anyMatch(i -> {
            try {
                return isMisplaced(collection, keys, i, order(parts));
            } catch (RuntimeException e) {
                return e instanceof IllegalStateException
                        && String.valueOf(e.getMessage()).endsWith("from its saved state");
            }
        });
    }

    /** A comparator that never answers 0 gives ties the same sign both ways round, so each pair is asked twice. */
    private static boolean isMisplaced(
            Object collection, List<@Nullable Object> keys, int place, Comparator<@Nullable Object> order) {
        Object before = keys.get(before(collection, place));
        return order.compare(before, keys.get(place)) > 0 && order.compare(keys.get(place), before) < 0;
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
