package dev.weft.values.direct;

import dev.weft.values.format.Scalars;
import dev.weft.values.format.Tag;
import dev.weft.values.graph.ConstantFinder;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Field;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A short cut for graphs of plain data: shallow ones whose classes are unchanged, and whose reading runs none of the application's code.
 * It gives and takes the very bytes of the general walk, and leaves all else to that, errors included. A method that gives up leaves
 * its buffer as it was. Safe for many threads.
 */
public final class DirectCodec {

    /** Bounds the recursion to a few kilobytes of stack. */
    static final int MOST_DEPTH = 12;

    /** A state begins with the format's version, and says that it has one value. */
    private static final int STATE_HEAD_BYTES = 2;

    final CodecRegistry codecs;
    final ConstantFinder constants;
    final Shapes shapes;

    public DirectCodec(CodecRegistry codecs, ConstantFinder constants) {
        this.codecs = codecs;
        this.constants = constants;
        this.shapes = new Shapes(codecs);
    }

    /** False if the values need the general walk. */
    public boolean write(Out out, @Nullable Object[] values) {
        int start = out.size();
        if (writeFlat(out.u8(Tag.VERSION).varint(values.length), values)) {
            return true;
        }
        out.truncate(start);
        boolean written = new DirectWriter(this, out, false).writeCall(values);
        if (!written) {
            out.truncate(start);
        }
        return written;
    }

    /** False, after some bytes, unless the values are scalars with at most one flat object among them. Those of most calls are. */
    private boolean writeFlat(Out out, @Nullable Object[] values) {
        ConstantFinder compared = maybeCompared();
        boolean hasObject = false;
        for (Object value : values) {
            if (FlatCodec.isNamed(compared, value)) {
                return false;
            }
            if (!Scalars.write(value, out) && value != null) {
                FlatCodec flat = hasObject ? null : shapes.maybeFlatForCalls(value.getClass());
                if (flat == null || writeBy(flat, value, out, compared) == null) {
                    return false;
                }
                hasObject = true;
            }
        }
        return true;
    }

    @Nullable
    ConstantFinder maybeCompared() {
        return constants.mayHaveCompared() ? constants : null;
    }

    /** Null if the values need the general walk. */
    public @Nullable Object @Nullable [] read(In in) {
        int start = in.position();
        @Nullable Object[] values = readFlat(in);
        if (values == null) {
            in.rewind(start);
            values = new DirectReader(this, in, null).readCall();
        }
        if (values == null) {
            in.rewind(start);
        }
        return values;
    }

    /** Null unless the values are as {@link #writeFlat} needs them. */
    private @Nullable Object @Nullable [] readFlat(In in) {
        try {
            int count = in.u8() == Tag.VERSION ? in.count() : Integer.MAX_VALUE;
            if (count > in.remaining()) {
                return null;
            }
            @Nullable Object[] values = new Object[count];
            boolean hasObject = false;
            for (int i = 0; i < count; i++) {
                int at = in.position();
                int tag = in.count();
                if (tag <= Tag.STRING) {
                    values[i] = FlatCodec.readScalar(tag, in);
                    continue;
                }
                FieldsShape shape = tag == Tag.NEW_TYPE && !hasObject ? shapes.guessDescribed(in) : null;
                FlatCodec flat = shape == null ? null : shape.flat();
                if (shape == null || flat == null) {
                    return null;
                }
                in.rewind(at);
                Object value = shape.blank();
                if (readBy(flat, value, in, null) == null) {
                    return null;
                }
                values[i] = value;
                hasObject = true;
            }
            return values;
        } catch (RuntimeException _) {
            return null;
        }
    }

    /** Null if the body needs the general walk. */
    public @Nullable ObjectTable writeState(Out out, Object body) {
        Shape shape = shapes.maybeOfBody(body.getClass());
        int start = out.size();
        FlatCodec flat = shape instanceof FieldsShape fields && fields.isAlwaysItsFields() ? fields.flat() : null;
        Object[] objects =
                flat == null ? null : writeBy(flat, body, out.u8(Tag.VERSION).u8(1), maybeCompared());
        if (objects != null) {
            return new FirstObjects(objects, objects.length);
        }
        out.truncate(start);
        ObjectTable table =
                shape == null || shape.skipsWrite() ? null : new DirectWriter(this, out, true).writeState(body, shape);
        if (table == null) {
            out.truncate(start);
        }
        return table;
    }

    /** Null if the state needs the general walk, in which case some of the body's fields may have been set. */
    public @Nullable ObjectTable readState(byte[] state, Object blank) {
        Shape shape = shapes.maybeOfBody(blank.getClass());
        if (shape == null || !hasHead(state)) {
            return null;
        }
        FlatCodec flat = shape instanceof FieldsShape fields ? fields.flat() : null;
        ObjectTable table = flat == null ? null : readFlatState(flat, afterHead(state), blank);
        return table != null || shape.skipsRead()
                ? table
                : new DirectReader(this, afterHead(state), blank).readState(shape);
    }

    /** Null unless the state is flat; see {@link PartialState}. Some of the body's fields may have been set all the same. */
    public @Nullable PartialState readPart(byte[] state, Object blank, long fields, ToIntFunction<Field> bits) {
        FlatCodec flat = shapes.maybeOfBody(blank.getClass()) instanceof FieldsShape shape
                        && shape.isAlwaysItsFields()
                        && hasHead(state)
                ? shape.flat()
                : null;
        if (flat == null) {
            return null;
        }
        PartialState partial = new PartialState(this, flat, blank, state, fields, bits);
        In in = afterHead(state);
        return readBy(flat, blank, in, partial) != null && in.remaining() == 0 ? partial : null;
    }

    private static boolean hasHead(byte[] state) {
        return state.length >= STATE_HEAD_BYTES && state[0] == Tag.VERSION && state[1] == 1;
    }

    private static In afterHead(byte[] state) {
        return new In(state, STATE_HEAD_BYTES, state.length - STATE_HEAD_BYTES);
    }

    private static @Nullable ObjectTable readFlatState(FlatCodec flat, In in, Object blank) {
        Object[] objects = readBy(flat, blank, in, null);
        return objects != null && in.remaining() == 0 ? new FirstObjects(objects, objects.length) : null;
    }

    private static Object @Nullable [] writeBy(
            FlatCodec flat, Object value, Out out, @Nullable ConstantFinder compared) {
        Object[] objects = flat.write(value, out, compared, null);
        if (objects == null) {
            flat.failed();
        }
        return objects;
    }

    private static Object @Nullable [] readBy(FlatCodec flat, Object blank, In in, @Nullable PartialState partial) {
        Object[] objects;
        try {
            objects = flat.read(blank, in, partial);
        } catch (RuntimeException _) {
            objects = null;
        }
        if (objects == null) {
            flat.failed();
        }
        return objects;
    }
}
