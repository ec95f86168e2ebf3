package dev.weft.values.reflect;

import java.lang.ref.Reference;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Estimates how much of the heap an object keeps, by all its fields, saved or not. It runs none of that object's code. */
public final class HeapSize {
    private static final int HEADER_BYTES = 16;
    private static final int FIELD_BYTES = 8;

    private static final ClassValue<Integer> OWN_BYTES = new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
            return HEADER_BYTES + FIELD_BYTES * Fields.of(type).size();
        }
    };

    private HeapSize() {}

    /** Gives up at {@code most}, and then returns that. It leaves out what {@code isOthers} accepts, and what lies behind. */
    public static int of(Object root, int most, Predicate<Object> isOthers) {
        IdentityIndex seen = new IdentityIndex();
        ArrayDeque<Object> open = new ArrayDeque<>();
        offer(root, seen, open);
        long bytes = 0;
        try {
            for (Object value; (value = open.poll()) != null; ) {
                if (value instanceof Class || value instanceof Enum || isOthers.test(value)) {
                    continue;
                }
                Class<?> type = value.getClass();
                bytes += type.isArray()
                        ? HEADER_BYTES + (long) Array.getLength(value) * RawMemory.elementSize(type)
                        : OWN_BYTES.get(type);
                // Reflection does not show all that a thread or a loader holds, and a reference has links of the
                // collector.
                if (bytes >= most
                        || value instanceof Thread
                        || value instanceof ClassLoader
                        || value instanceof Reference) {
                    return most;
                }
                if (value instanceof Object[] array) {
                    for (Object element : array) {
                        offer(element, seen, open);
                    }
                }
                for (FieldSlot slot : Fields.references(type)) {
                    offer(slot.get(value), seen, open);
                }
            }
        } catch (LinkageError _) {
            return most; // a field names a missing class
        }
        return (int) bytes;
    }

    private static void offer(@Nullable Object value, IdentityIndex seen, ArrayDeque<Object> open) {
        if (value != null && seen.numberOrAdd(value) < 0) {
            open.add(value);
        }
    }
}
