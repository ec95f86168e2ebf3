package dev.weft.values.direct;

import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.Scalars;
import dev.weft.values.format.SizeLimits;
import dev.weft.values.format.Tag;
import dev.weft.values.format.ValueException;
import dev.weft.values.graph.ConstantFinder;
import dev.weft.values.graph.GraphNumbering;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.keys.DistinctKeys;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/** Writes one graph at a time by recursion, for one thread. See {@link DirectCodec}. */
final class DirectWriter implements WriteContext {

    private static final Out NOWHERE = new Out(0);

    private final CodecRegistry codecs;
    private final ConstantFinder constants;
    private final Shapes shapes;
    private final GraphNumbering numbering = new GraphNumbering();

    /** The numbers of the objects whose parts are being written, outermost first. */
    private final int[] holders = new int[DirectCodec.MOST_DEPTH];

    private int depth;
    private Out out = NOWHERE;
    private boolean isState;

    /** The size of the buffer past which the graph may be over its limit. */
    private long end;

    DirectWriter(CodecRegistry codecs, ConstantFinder constants, Shapes shapes) {
        this.codecs = codecs;
        this.constants = constants;
        this.shapes = shapes;
    }

    private void begin(Out to, boolean state) {
        out = to;
        isState = state;
        depth = 0;
        end = state ? SizeLimits.MAX_STATE_BYTES : SizeLimits.MAX_CALL_BYTES;
    }

    /** Lets go of the graph, so that the writer can be used again. */
    void clear() {
        out = NOWHERE;
        numbering.clear();
    }

    /** Writes the values from that index on. Those before it were scalars. False if they need the general walk. */
    boolean writeCall(Out to, @Nullable Object[] values, int from) {
        begin(to, false);
        Shape first = null;
        try {
            for (int i = from; i < values.length; i++) {
                Object value = values[i];
                if (!writeScalar(value) && value != null) {
                    Shapes.OfClass known = shapes.of(value.getClass());
                    if (first == null) {
                        first = known.shape();
                        if (first == null || first.skipsWrite()) {
                            return false;
                        }
                    }
                    writeTyped(value, known);
                }
            }
            return out.size() <= end;
        } catch (NeedsWalk | ValueException _) {
            if (first != null) {
                first.writeFailed();
            }
            return false;
        }
    }

    /** Null if the body needs the general walk. */
    @Nullable
    ObjectTable writeState(Out to, Object body, Shape shape) {
        begin(to, true);
        to.u8(Tag.VERSION).u8(1);
        try {
            NeedsWalk.unless(shape.codec.forValue(body) == shape.codec && isNew(body));
            writeObject(body, shape);
            need(0);
            return numbering.table();
        } catch (NeedsWalk | ValueException _) {
            shape.writeFailed();
            return null;
        }
    }

    // What shapes ask

    void write(@Nullable Object value) {
        if (!writeScalar(value) && value != null) {
            writeTyped(value, shapes.of(value.getClass()));
        }
    }

    /** As {@link #write}, for a value that is null or has this shape. */
    void writeArray(@Nullable Object array, PrimitiveArrayShape shape) {
        if (array == null) {
            write(null);
            return;
        }
        requireUnnamed(array);
        if (isNew(array)) {
            writeType(shape);
            shape.write(array, this);
        }
    }

    /** False if the value needs a type. */
    private boolean writeScalar(@Nullable Object value) {
        if (value != null) {
            requireUnnamed(value);
        }
        if (value instanceof String text && text.length() >= Tag.LONG_STRING) {
            var _ = numbering.writeLongString(text, this);
            return true;
        }
        return Scalars.write(value, out);
    }

    private void requireUnnamed(Object value) {
        NeedsWalk.unless(constants.maybeCompared(value, true) == null);
    }

    private void writeTyped(Object value, Shapes.OfClass known) {
        Shape shape = known.shape();
        if (shape == null || !(isState || known.fitsCalls()) || !isWrittenBy(shape.codec, value)) {
            throw new NeedsWalk();
        }
        if (!shape.hasIdentity) {
            writeType(shape);
            shape.write(value, this);
        } else if (isNew(value)) {
            if (isState && known.isHashed()) {
                out.u8(Tag.HASHED).i32(System.identityHashCode(value));
            }
            writeObject(value, shape);
        }
    }

    /** False if this one value needs another codec than its class has, as a constant does. */
    private boolean isWrittenBy(TypeCodec codec, Object value) {
        if (codec instanceof ObjectCodec object) {
            return !object.carriesFields()
                    && (object.isOrdinary() || constants.codecOf(value, object, holder(depth - 1)) == object);
        }
        return codec.forValue(value) == codec;
    }

    /** The object at that depth, as the general walk would show it to the finder of constants. */
    private @Nullable GraphNode holder(int level) {
        if (level < 0) {
            return null;
        }
        Object value = numbering.object(holders[level]);
        TypeCodec codec = codecs.of(value.getClass());
        GraphNode node = new GraphNode(codec) {
            @Override
            public @Nullable GraphNode parent() {
                return holder(level - 1);
            }
        };
        node.reset(codec, value, TypeCodec.NO_PARTS);
        return node;
    }

    /** Numbers the object. If it has been written before, this writes a reference to it. */
    private boolean isNew(Object value) {
        int number = numbering.numberOfObject(value);
        if (number >= 0) {
            NeedsWalk.unless(number > 0 || !isState);
            out.u8(Tag.SAME_OBJECT).varint(number);
        }
        return number < 0;
    }

    /** For the object that was numbered last. */
    private void writeObject(Object value, Shape shape) {
        NeedsWalk.unless(depth < DirectCodec.MOST_DEPTH);
        writeType(shape);
        holders[depth++] = numbering.objectCount() - 1;
        shape.write(value, this);
        depth--;
    }

    private void writeType(Shape shape) {
        int number = numbering.numberOfType(shape.codec);
        if (number < 0) {
            out.raw(shape.declaration, 0, shape.declaration.length);
        } else {
            out.varint((long) Tag.FIRST_TYPE + number);
        }
    }

    // What codecs ask

    @Override
    public Out out() {
        return out;
    }

    @Override
    public boolean isState() {
        return isState;
    }

    @Override
    public void need(long bytes) {
        NeedsWalk.unless(out.size() + bytes <= end);
    }

    @Override
    public void countQueuePlaces(int places) {
        throw new NeedsWalk();
    }

    @Override
    public void requireDistinct(@Nullable Object[] parts, int first, int stride) {
        for (int i = first; isState && i < parts.length; i += stride) {
            NeedsWalk.unless(!DistinctKeys.mayChange(parts[i], codecs));
        }
    }

    @Override
    public void hold(Object values) {
        throw new NeedsWalk();
    }
}
