package dev.weft.values.lending;

import dev.weft.values.codec.ArrayCodec;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.jdk.MapNodes;
import dev.weft.values.lending.Shadow.Entry;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.RawMemory;
import dev.weft.values.registry.OpaqueValue;
import java.lang.reflect.Array;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores in one original only the fields, elements or map values that a callback has changed. So another thread's write to any
 * other place stays, and a collection's iterators, entries and views go on working.
 */
final class Patch {
    private final Shadow shadow;
    private final Entry entry;
    private final Object original;

    /** What the callback has left, with copies for its changed parts. */
    private final @Nullable Object changed;

    /** That of the original's class. */
    private final TypeCodec codec;

    /** A shallow copy of an array or a plain object, and otherwise null. */
    private final @Nullable Object before;

    private @Nullable Object @Nullable [] newParts;
    /** The copy {@code before}, with the callback's changes. */
    private @Nullable Object afterwards;

    private boolean hasCollided;
    private Runnable finishing = () -> {};

    /** Comes before the original is compared with the shadow, which so vouches for the copy. */
    Patch(Shadow shadow, Entry entry, @Nullable Object changed, TypeCodec codec) {
        this.changed = changed;
        this.shadow = shadow;
        this.entry = entry;
        this.original = entry.object();
        this.codec = codec;
        this.before = codec instanceof ObjectCodec || codec instanceof ArrayCodec ? shallowCopy(original) : null;
    }

    private Object shallowCopy(Object from) {
        if (codec instanceof ObjectCodec object) {
            Object copy = object.scratch();
            object.slots().values().forEach(slot -> slot.copy(from, copy));
            return copy;
        }
        Object copy = Array.newInstance(from.getClass().getComponentType(), Array.getLength(from));
        System.arraycopy(from, 0, copy, 0, Array.getLength(from));
        return copy;
    }

    /** Whether another thread wrote one of the same places after the comparison. */
    boolean hasCollided() {
        return hasCollided;
    }

    /** What a list or a map holds since it was patched. Null if it was not. */
    @Nullable
    Object @Nullable [] maybeNewParts() {
        return newParts;
    }

    /** The node has what the callback left. Returns false, and stores nothing, if the original must be filled whole. */
    @SuppressWarnings("unchecked")
    boolean apply(GraphNode node, ReadContext reader) {
        @Nullable Object[] parts = node.parts();
        if (original instanceof OpaqueValue opaque) {
            opaque.refill((OpaqueValue) Objects.requireNonNull(changed), parts);
            return true;
        }
        if (before != null) {
            Object after = shallowCopy(before);
            afterwards = after;
            node.reset(node.codec(), after, parts);
            node.codec().fill(node, reader);
            node.reset(node.codec(), original, parts);
            if (codec instanceof ObjectCodec object) {
                for (FieldSlot slot : object.slots().values()) {
                    if (slot == object.maybeHashCache() || StaleCaches.isLazy(slot)) {
                        slot.copy(after, original); // a reader that has filled it meanwhile has made no change
                    } else {
                        store(before, after, slot.offset(), slot.primitive().width());
                    }
                }
                object.copyCarried(after, original);
            } else {
                storeInArray(before, after);
            }
            return true;
        }
        if (parts.length == entry.parts().length && original instanceof List<?> list) {
            storeElements(((List<@Nullable Object>) list).listIterator(), parts);
        } else if (original instanceof Map<?, ?> map && hasSameKeys(parts)) {
            storeValues((Map<?, @Nullable Object>) map, parts);
        } else {
            finishing = MapNodes.keeping(original, shadow::tokenOf);
            return false;
        }
        newParts = parts;
        return true;
    }

    /** What the original holds unless another thread has written to it. None may beside a whole refill. */
    Shadow.Image image() {
        return new Shadow.Image(afterwards != null ? afterwards : original, newParts);
    }

    /** Comes once the whole reply is read. A map that has been filled whole gets its old entries back. */
    void finish() {
        finishing.run();
    }

    private void storeInArray(Object then, Object after) {
        long first = RawMemory.firstElement(after.getClass());
        long stride = RawMemory.elementSize(after.getClass());
        int width = ((ArrayCodec) codec).width();
        for (int i = 0, length = Array.getLength(after); i < length; i++) {
            store(then, after, first + i * stride, width);
        }
    }

    /** A width of zero means a reference. */
    private void store(Object then, Object after, long offset, int width) {
        if (width == 0) {
            Object old = RawMemory.getReference(then, offset);
            Object value = RawMemory.getReference(after, offset);
            hasCollided |=
                    !shadow.isSame(old, value) && !RawMemory.compareAndSetReference(original, offset, old, value);
        } else {
            long old = RawMemory.getBits(then, offset, width);
            long value = RawMemory.getBits(after, offset, width);
            hasCollided |= old != value && !RawMemory.compareAndSetBits(original, offset, width, old, value);
        }
    }

    private void storeElements(ListIterator<@Nullable Object> elements, @Nullable Object[] parts) {
        for (int i = 0; i < parts.length; i++) {
            if (isDue(i, elements.next(), parts[i])) {
                elements.set(parts[i]);
            }
        }
    }

    /** A map's parts end with its keys and values in turn. */
    private boolean hasSameKeys(@Nullable Object[] parts) {
        boolean same = parts.length == entry.parts().length;
        for (int i = parts.length % 2; same && i < parts.length; i += 2) {
            same = wasAt(i, parts[i]);
        }
        return same;
    }

    private void storeValues(Map<?, @Nullable Object> map, @Nullable Object[] parts) {
        int i = parts.length % 2 + 1;
        for (Map.Entry<?, @Nullable Object> mapping : map.entrySet()) {
            if (isDue(i, mapping.getValue(), parts[i])) {
                mapping.setValue(parts[i]);
            }
            i += 2;
        }
    }

    /** Whether a part of a collection is to be replaced: the callback has changed it, and no other thread has. */
    private boolean isDue(int part, @Nullable Object now, @Nullable Object value) {
        if (wasAt(part, value)) {
            return false;
        }
        hasCollided |= !wasAt(part, now);
        return wasAt(part, now);
    }

    private boolean wasAt(int part, @Nullable Object value) {
        return shadow.isSame(entry.parts()[part], value);
    }
}
