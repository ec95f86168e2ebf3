package dev.weft.values.flat;

import dev.weft.values.format.Scalars;
import dev.weft.values.format.Tag;
import dev.weft.values.graph.ConstantFinder;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.reflect.RawMemory;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * A short cut for the commonest graphs: {@link Scalars}, and at most one object of a {@link FlatClass}. It gives and takes the
 * very bytes of the general walk, and leaves all else to that, errors included. A method that gives up leaves its buffer
 * as it was. Safe for many threads.
 */
public final class FlatCodec {
    /** Stands for a value that needs the general walk. It is of no field's type. */
    public static final Object NOT_FLAT = new Object();

    private static final int MOST_VALUES = 16;

    private final FlatScalars scalars;
    private final FlatClasses objects;
    private final FlatClasses bodies;

    public FlatCodec(CodecRegistry codecs, ConstantFinder constants) {
        scalars = new FlatScalars(constants);
        objects = new FlatClasses(codecs, codecs::of, scalars);
        bodies = new FlatClasses(codecs, codecs::ofBody, scalars);
    }

    /** False if the values need the general walk. */
    public boolean write(Out out, @Nullable Object[] values) {
        if (values.length > MOST_VALUES) {
            return false;
        }
        int start = out.size();
        out.u8(Tag.VERSION).u8(values.length);
        boolean hasObject = false;
        for (Object value : values) {
            boolean isObject = isObject(value);
            if ((isObject && hasObject) || !writeValue(out, value)) {
                out.truncate(start);
                return false;
            }
            hasObject |= isObject;
        }
        return true;
    }

    private static boolean isObject(@Nullable Object value) {
        return value != null && !Scalars.isScalarType(value.getClass());
    }

    private boolean writeValue(Out out, @Nullable Object value) {
        if (value == null || !isObject(value)) {
            return scalars.write(value, out);
        }
        FlatClass flat = objects.maybeOf(value.getClass());
        return flat != null && flat.codec().isOrdinary() && !scalars.isNamed(value) && flat.write(value, out);
    }

    /** Null if the values need the general walk. */
    public @Nullable Object @Nullable [] read(In in) {
        int start = in.position();
        int count = readCount(in);
        @Nullable Object[] values = count > MOST_VALUES ? null : new Object[count];
        boolean hasObject = false;
        for (int i = 0; values != null && i < count; i++) {
            boolean isObject = !hasObject && isAtObject(in);
            values[i] = isObject ? readObject(in) : scalars.read(in);
            values = values[i] == NOT_FLAT ? null : values;
            hasObject |= isObject;
        }
        if (values == null) {
            in.rewind(start);
        }
        return values;
    }

    /** The first byte of the number of values; too many if the graph is of an unknown version. */
    private static int readCount(In in) {
        return Tag.isKnownVersion(in.u8()) ? in.u8() : Integer.MAX_VALUE;
    }

    private static boolean isAtObject(In in) {
        return in.remaining() > 0 && in.array()[in.position()] == Tag.NEW_TYPE;
    }

    private Object readObject(In in) {
        FlatClass flat = objects.maybeOpening(in);
        if (flat == null) {
            return NOT_FLAT;
        }
        Object value = RawMemory.blank(flat.type());
        return flat.read(value, in) ? value : NOT_FLAT;
    }

    /** Null if the body needs the general walk. */
    public @Nullable ObjectTable writeState(Out out, Object body) {
        FlatClass flat = bodies.maybeOf(body.getClass());
        int start = out.size();
        if (flat != null && flat.write(body, out.u8(Tag.VERSION).u8(1))) {
            return flat.table(body);
        }
        out.truncate(start);
        return null;
    }

    /** Null if the state needs the general walk, in which case some of the body's fields may have been set. */
    public @Nullable ObjectTable readState(In in, Object blank) {
        FlatClass flat = bodies.maybeOf(blank.getClass());
        int start = in.position();
        if (flat != null && readCount(in) == 1 && flat.skipOpening(in) && flat.read(blank, in) && in.remaining() == 0) {
            return flat.table(blank);
        }
        in.rewind(start);
        return null;
    }
}
