package dev.weft.values.flat;

import dev.weft.values.format.Scalars;
import dev.weft.values.format.Tag;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.graph.ConstantFinder;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.values.registry.TypeDescriptor;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Optional;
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

    private final CodecRegistry codecs;
    private final FlatScalars scalars;

    private final ClassValue<Optional<FlatClass>> objects = new ClassValue<>() {
        @Override
        protected Optional<FlatClass> computeValue(Class<?> type) {
            return codecs.of(type) instanceof ObjectCodec codec
                    ? FlatClass.of(codec, codecs, scalars)
                    : Optional.empty();
        }
    };

    private final ClassValue<Optional<FlatClass>> bodies = new ClassValue<>() {
        @Override
        protected Optional<FlatClass> computeValue(Class<?> type) {
            return FlatClass.of(codecs.ofBody(type), codecs, scalars);
        }
    };

    public FlatCodec(CodecRegistry codecs, ConstantFinder constants) {
        this.codecs = codecs;
        this.scalars = new FlatScalars(constants, codecs.literals());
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

    /** As {@link #write}, for a graph of one value. */
    public boolean writeOne(Out out, @Nullable Object value) {
        int start = out.size();
        if (writeValue(out.u8(Tag.VERSION).u8(1), value)) {
            return true;
        }
        out.truncate(start);
        return false;
    }

    private static boolean isObject(@Nullable Object value) {
        return value != null && !Scalars.isScalarType(value.getClass());
    }

    private boolean writeValue(Out out, @Nullable Object value) {
        if (value == null || !isObject(value)) {
            return scalars.write(value, out);
        }
        FlatClass flat = usable(objects.get(value.getClass()));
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

    /** Reads a graph of one value, or gives {@link #NOT_FLAT}. */
    public @Nullable Object readOne(In in) {
        int start = in.position();
        Object value = readCount(in) != 1 ? NOT_FLAT : isAtObject(in) ? readObject(in) : scalars.read(in);
        if (value == NOT_FLAT) {
            in.rewind(start);
        }
        return value;
    }

    /** The first byte of the number of values; too many if the graph is of another version. */
    private static int readCount(In in) {
        return in.u8() == Tag.VERSION ? in.u8() : Integer.MAX_VALUE;
    }

    private static boolean isAtObject(In in) {
        return in.remaining() > 0 && in.array()[in.position()] == Tag.NEW_TYPE;
    }

    private Object readObject(In in) {
        int start = in.skip(1);
        TypeDescriptor type = codecs.readDescriptor(in);
        in.rewind(start);
        if (type.opaque().layout().form() == TypeLayout.Form.OBJECT && type.maybeCodec() instanceof ObjectCodec codec) {
            FlatClass flat = usable(objects.get(codec.type()));
            if (flat != null) {
                Object value = codec.scratch();
                return flat.read(value, in) ? value : NOT_FLAT;
            }
        }
        return NOT_FLAT;
    }

    /** Null if the body needs the general walk. */
    public @Nullable ObjectTable writeState(Out out, Object body) {
        FlatClass flat = usable(bodies.get(body.getClass()));
        int start = out.size();
        if (flat != null && flat.write(body, out.u8(Tag.VERSION).u8(1))) {
            return flat.table(body);
        }
        out.truncate(start);
        return null;
    }

    /** Null if the state needs the general walk, in which case some of the body's fields may have been set. */
    public @Nullable ObjectTable readState(In in, Object blank) {
        FlatClass flat = usable(bodies.get(blank.getClass()));
        int start = in.position();
        if (flat != null && readCount(in) == 1 && flat.read(blank, in) && in.remaining() == 0) {
            return flat.table(blank);
        }
        in.rewind(start);
        return null;
    }

    /** Once some objects of a class carry removed fields, only the general walk can tell which. */
    private static @Nullable FlatClass usable(Optional<FlatClass> known) {
        FlatClass flat = known.orElse(null);
        return flat == null || flat.codec().carriesFields() ? null : flat;
    }
}
