package dev.weft.values;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * A short cut for the commonest calls: values that need no type (null, booleans, ints, longs and short strings), and at
 * most one object of a {@link FlatClass}. It gives and takes the very bytes of the general walk, and leaves all else to
 * that, errors included.
 */
final class FlatGraphs {
    /** Is of no field's type. */
    static final Object NOT_FLAT = new Object();

    private static final int MOST_VALUES = 16;

    private FlatGraphs() {}

    static boolean isUntyped(Class<?> type) {
        return type == String.class || type == Integer.class || type == Long.class || type == Boolean.class;
    }

    /** False if the values need the general walk, in which case some of them have been written. */
    static boolean write(@Nullable Object[] values, Out out, Kinds kinds) {
        if (values.length > MOST_VALUES) {
            return false;
        }
        out.u8(Tag.VERSION).u8(values.length);
        boolean hasObject = false;
        for (Object value : values) {
            if (value == null || isUntyped(value.getClass())) {
                if (!writeUntyped(value, out, kinds)) {
                    return false;
                }
                continue;
            }
            FlatClass flat = !hasObject && kinds.of(value.getClass()) instanceof ObjectKind kind && kind.isOrdinary()
                    ? kind.flat(kinds)
                    : null;
            if (flat == null || kinds.markers.maybeKind(value, true) != null || !flat.write(value, out, kinds)) {
                return false;
            }
            hasObject = true;
        }
        return true;
    }

    static boolean writeUntyped(@Nullable Object value, Out out, Kinds kinds) {
        return (value == null || kinds.markers.maybeKind(value, true) == null) && GraphWriter.writeUntyped(value, out);
    }

    /** Null if the values need the general walk, in which case some of the bytes have been read. */
    static @Nullable Object @Nullable [] read(In in, Kinds kinds) {
        int count = in.u8() == Tag.VERSION ? in.u8() : Integer.MAX_VALUE;
        if (count > MOST_VALUES) {
            return null;
        }
        @Nullable Object[] values = new Object[count];
        boolean hasObject = false;
        for (int i = 0; i < count; i++) {
            boolean isObject = !hasObject && in.remaining() > 0 && in.array()[in.position()] == Tag.NEW_TYPE;
            values[i] = isObject ? readObject(in, kinds) : readUntyped(in, kinds);
            if (values[i] == NOT_FLAT) {
                return null;
            }
            hasObject |= isObject;
        }
        return values;
    }

    private static Object readObject(In in, Kinds kinds) {
        int start = in.skip(1);
        int length = in.count();
        Descriptor type = kinds.descriptors.find(in.array(), in.skip(length), length);
        in.rewind(start);
        if (type.unread.layout.form() == Layout.Form.OBJECT && type.maybeKind(kinds) instanceof ObjectKind kind) {
            FlatClass flat = kind.flat(kinds);
            Object value = flat == null ? null : Memory.blank(kind.type);
            return flat != null && value != null && flat.read(value, in, kinds) ? value : NOT_FLAT;
        }
        return NOT_FLAT;
    }

    static @Nullable Object readUntyped(In in, Kinds kinds) {
        int tag = in.u8();
        Object value = tag <= Tag.STRING ? GraphReader.readUntyped(tag, in, kinds) : NOT_FLAT;
        return value instanceof String text && text.length() >= Tag.LONG_STRING ? NOT_FLAT : value;
    }
}
