package dev.weft.values.jdk;

import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.Tag;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.QueueLocks;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Hashtable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A JDK collection or map, written as its elements, or as keys and values in turn, in the order in which adding them
 * gives the same order again. A comparator, if the class takes one, comes first.
 */
@SuppressWarnings("unchecked")
public class CollectionCodec extends TypeCodec {
    private static final Set<String> FILLED_BY_ADDING = Set.of(
            "java.util.ArrayList",
            "java.util.LinkedList",
            "java.util.ArrayDeque",
            "java.util.HashMap",
            "java.util.HashSet",
            "java.util.LinkedHashMap",
            "java.util.LinkedHashSet");

    private final @Nullable Supplier<Object> empty;
    private final @Nullable FieldSlot first;

    /** For a subclass that overrides {@link #create}. */
    CollectionCodec(String name, int traits) {
        this(name, traits, null, null);
    }

    CollectionCodec(String name, int traits, Supplier<Object> empty) {
        this(name, traits, empty, null);
    }

    /** {@code first} is the field that the first part goes into, if that part is not an element. */
    CollectionCodec(String name, int traits, @Nullable Supplier<Object> empty, @Nullable FieldSlot first) {
        super(new TypeLayout(TypeLayout.Form.JDK, name), traits);
        this.empty = empty;
        this.first = first;
    }

    /** The object that has the field {@code first}. */
    Object ownerOfFirst(Object value) {
        return value;
    }

    /** How many parts come before the elements. */
    public int offset() {
        return first == null ? 0 : 1;
    }

    @Override
    public @Nullable Object[] write(Object value, WriteContext writer) {
        @Nullable Object[] parts = partsOf(value);
        if (is(SETTLES)) {
            finishKeys(value, parts, writer);
        }
        return parts;
    }

    /** Checks the keys of a hash collection, and ends its head with their {@link SavedHashes} if it needs those. */
    final void finishKeys(Object collection, @Nullable Object[] parts, WriteContext writer) {
        int stride = collection instanceof Map ? 2 : 1;
        writer.requireDistinct(parts, offset(), stride);
        if (writer.isState() && SavedHashes.areNeeded(parts, offset(), stride)) {
            SavedHashes.write(collection, keys(collection, parts), writer.out());
        }
    }

    /** Whether a state has the hashes of a hash collection's keys, if those are every {@code stride}th part from {@code first} on. */
    public static boolean needsSavedHashes(@Nullable Object[] parts, int first, int stride) {
        return SavedHashes.areNeeded(parts, first, stride);
    }

    /**
     * Whether two collections with equal contents also have their keys under the same hashes. They may not if a key is a shared
     * object, which is written only by its name.
     */
    public final boolean hashAlike(Object one, Object other) {
        return !is(SETTLES) || Arrays.equals(savedHashes(one), savedHashes(other));
    }

    private byte[] savedHashes(Object collection) {
        Out out = new Out();
        List<@Nullable Object> keys = keys(collection, partsOf(collection));
        if (SavedHashes.areNeeded(keys.toArray(), 0, 1)) {
            SavedHashes.write(collection, keys, out);
        }
        return out.toBytes();
    }

    final @Nullable Object[] partsOf(Object value) {
        if (value instanceof ArrayList<?> list) {
            return list.toArray(); // a test for a class is much quicker than those for interfaces below
        }
        if (first == null && value instanceof Collection<?> elements) {
            return elementsOf(elements);
        }
        if (first == null && value instanceof HashMap<?, ?> map) {
            return MapListing.of(map).parts;
        }
        List<@Nullable Object> parts = new ArrayList<>();
        if (first != null) {
            parts.add(first.get(ownerOfFirst(value)));
        }
        if (value instanceof Hashtable<?, ?> table) {
            // Only its iterator takes no lock.
            for (var entry : table.entrySet()) {
                Collections.addAll(parts, entry.getKey(), entry.getValue());
            }
        } else if (value instanceof Map<?, ?> map) {
            map.forEach((key, mapped) -> {
                parts.add(key);
                parts.add(mapped);
            });
        } else {
            Collections.addAll(parts, elementsOf((Collection<?>) value));
        }
        return parts.toArray();
    }

    private static @Nullable Object[] elementsOf(Collection<?> elements) {
        return elements instanceof BlockingQueue ? QueueLocks.elements(elements) : elements.toArray();
    }

    @Override
    public Object create(In head, int parts, ReadContext reader) {
        return Objects.requireNonNull(empty).get();
    }

    @Override
    public void fill(GraphNode node, ReadContext reader) {
        if (first != null) {
            first.set(ownerOfFirst(node.value()), node.parts()[0]);
        }
        if (!is(SETTLES)) {
            settle(node);
        }
    }

    @Override
    public void settle(GraphNode node) {
        addAll(node.value(), node.parts());
    }

    /** Whether {@link #fillNew} does all that {@link #fill} and {@link #settle} would. */
    public final boolean isFilledByAdding() {
        return FILLED_BY_ADDING.contains(layout().name());
    }

    /** Fills a collection that {@link #create} has just made. Returns whether it has all those elements or keys. */
    public boolean fillNew(Object collection, @Nullable Object[] parts) {
        addAll(collection, parts);
        return hasAll(collection, parts);
    }

    final boolean hasAll(Object collection, @Nullable Object[] parts) {
        int count = parts.length - offset();
        return collection instanceof Map<?, ?> map
                ? map.size() == count / 2
                : ((Collection<?>) collection).size() == count;
    }

    /** Gives a collection that is in use these parts, in their order. It is for one that is {@link #REFILLABLE}. */
    public void refillInPlace(Object collection, @Nullable Object[] parts) {
        var _ = fillNew(collection, parts);
    }

    /** Replaces the collection's contents. */
    final void addAll(Object collection, @Nullable Object[] parts) {
        if (collection instanceof Map<?, ?> map) {
            map.clear();
            for (int i = offset(); i < parts.length; i += 2) {
                ((Map<@Nullable Object, @Nullable Object>) map).put(parts[i], parts[i + 1]);
            }
        } else if (collection instanceof List<?> list) {
            list.clear();
            ((List<@Nullable Object>) list).addAll(Arrays.asList(parts));
        } else {
            var elements = (Collection<@Nullable Object>) collection;
            elements.clear();
            for (int i = offset(); i < parts.length; i++) {
                elements.add(parts[i]);
            }
        }
    }

    /** What is left of a filled hash collection's head is its keys' hashes. */
    @Override
    public boolean needsEveryKey(GraphNode node) {
        return node.head().remaining() == 0;
    }

    @Override
    public void keepAll(GraphNode node, boolean callsKeys) {
        @Nullable Object[] parts = node.parts().clone();
        In hashes =
                new In(node.head().array(), node.head().position(), node.head().remaining());
        for (int i = offset(); i < parts.length; i += node.value() instanceof Map ? 2 : 1) {
            boolean isSaved = hashes.remaining() > 0;
            StandIn standIn = new StandIn(parts[i], isSaved ? hashes.i32() : i, callsKeys);
            if (standIn.isUnanswered && !isSaved) {
                SavedHashes.markUnknown(Objects.requireNonNull(parts[i]));
            }
            parts[i] = standIn;
        }
        GraphNode standingIn = new GraphNode(this);
        standingIn.reset(this, node.value(), parts);
        settle(standingIn);
        StandIn.replaceIn(node.value());
    }

    @Override
    public List<@Nullable Object> keys(GraphNode node) {
        return keys(node.value(), node.parts());
    }

    /** The keys, or else the elements, among the parts of such a collection. */
    public final List<@Nullable Object> keys(Object collection, @Nullable Object[] parts) {
        List<@Nullable Object> keys = new ArrayList<>();
        for (int i = offset(); i < parts.length; i += collection instanceof Map ? 2 : 1) {
            keys.add(parts[i]);
        }
        return keys;
    }

    @Override
    public boolean isIntact(GraphNode node, boolean thorough) {
        int stride = node.value() instanceof Map ? 2 : 1;
        Collection<?> keys = node.value() instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) node.value();
        for (int i = offset(); thorough && i < node.parts().length; i += stride) {
            if (!keys.contains(node.parts()[i])) {
                return false;
            }
        }
        return hasAll(node.value(), node.parts());
    }

    @Override
    public String step(GraphNode node, int part) {
        int index = part - offset();
        if (index < 0) {
            return "." + Objects.requireNonNull(first).field().getName();
        }
        if (!(node.value() instanceof Map)) {
            return "[" + index + "]";
        }
        Object key = index % 2 == 0 ? null : node.parts()[part - 1];
        boolean printable = (key instanceof String text
                        && text.length() < Tag.LONG_STRING
                        && text.chars().noneMatch(Character::isISOControl))
                || key instanceof Integer
                || key instanceof Long;
        return printable ? "[" + key + "]" : (index % 2 == 0 ? "[key " : "[value ") + index / 2 + "]";
    }
}
