package dev.weft.values.direct;

import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.Scalars;
import dev.weft.values.format.SizeLimits;
import dev.weft.values.format.Tag;
import dev.weft.values.format.ValueException;
import dev.weft.values.graph.GraphNumbering;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.keys.DistinctKeys;
import dev.weft.values.object.ObjectCodec;
import dev.weft.wire.Out;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes one graph by recursion. It is made for that graph, which costs less than to clear and share one. See {@link DirectCodec}. */
final class DirectWriter implements WriteContext {
    /** Up to this many objects are told apart by a search, since a first identity hash is slow. */
    private static final int SEARCHED = 24;

    private static final int FIRST_PLACES = 4;
    private static final int[] NO_NUMBERS = {};
    private static final long[] NO_IDS = {};

    private final DirectCodec direct;
    private final Out out;
    private final boolean isState;
    private final boolean mayMeetCompared;

    /** The size of the buffer past which the graph may be over its limit. */
    private final int end;

    /** By their numbers in the graph. */
    private Object[] objects = TypeCodec.NO_PARTS;

    private int objectCount;

    /** The IDs of the shapes that have been declared, in order. */
    private long[] types = NO_IDS;

    private int typeCount;

    /** The numbers of the objects whose parts are being written, outermost first. */
    private int[] holders = NO_NUMBERS;

    private int depth;

    /** Null until the graph has a long string, or more objects than are searched. */
    private @Nullable GraphNumbering numbering;

    DirectWriter(DirectCodec direct, Out out, boolean isState) {
        this.direct = direct;
        this.out = out;
        this.isState = isState;
        mayMeetCompared = direct.constants.mayHaveCompared();
        end = isState ? SizeLimits.MAX_STATE_BYTES : SizeLimits.MAX_CALL_BYTES;
    }

    /** False if the values need the general walk. */
    boolean writeCall(@Nullable Object[] values) {
        out.u8(Tag.VERSION).varint(values.length);
        Shape first = null;
        try {
            for (Object value : values) {
                if (!writeScalar(value) && value != null) {
                    Shapes.OfClass known = direct.shapes.of(value.getClass());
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
    ObjectTable writeState(Object body, Shape shape) {
        out.u8(Tag.VERSION).u8(1);
        try {
            NeedsWalk.unless(shape.codec.forValue(body) == shape.codec && isNew(body));
            writeObject(body, shape);
            need(0);
            return new FirstObjects(objects, objectCount);
        } catch (NeedsWalk | ValueException _) {
            shape.writeFailed();
            return null;
        }
    }

    // What shapes ask

    void write(@Nullable Object value) {
        if (!writeScalar(value) && value != null) {
            writeTyped(value, direct.shapes.of(value.getClass()));
        }
    }

    /** Writes how many there are, and then each. */
    void writeParts(@Nullable Object[] parts) {
        Out to = out.varint(parts.length);
        for (int next = 0; next < parts.length; ) {
            next = mayMeetCompared ? next : Scalars.writeRow(parts, next, to);
            if (next < parts.length) {
                write(parts[next++]);
            }
            NeedsWalk.unless(to.size() <= end);
        }
    }

    /** As {@link #write}, for a value that has this shape. */
    void writeArray(Object array, PrimitiveArrayShape shape) {
        requireUnnamed(array);
        if (isNew(array)) {
            writeType(shape);
            shape.write(array, this);
        }
    }

    /** False if the value needs a type. */
    private boolean writeScalar(@Nullable Object value) {
        requireUnnamed(value);
        return Scalars.write(value, out) || (value instanceof String text && writeLongString(text));
    }

    private boolean writeLongString(String text) {
        var _ = numbering().writeLongString(text, this);
        return true;
    }

    private GraphNumbering numbering() {
        if (numbering == null) {
            numbering = new GraphNumbering();
        }
        return numbering;
    }

    private void requireUnnamed(@Nullable Object value) {
        if (mayMeetCompared && value != null) {
            NeedsWalk.unless(direct.constants.maybeCompared(value, true) == null);
        }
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
                    && (object.isOrdinary() || direct.constants.codecOf(value, object, holder(depth - 1)) == object);
        }
        return codec.forValue(value) == codec;
    }

    /** The object at that depth, as the general walk would show it to the finder of constants. */
    private @Nullable GraphNode holder(int level) {
        if (level < 0) {
            return null;
        }
        Object value = objects[holders[level]];
        TypeCodec codec = direct.codecs.of(value.getClass());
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
        Object[] known = objects;
        int count = objectCount;
        int number = count < SEARCHED ? count - 1 : lookUp(value);
        while (number >= 0 && known[number] != value) {
            number--;
        }
        if (number >= 0) {
            NeedsWalk.unless(number > 0 || !isState);
            out.u8(Tag.SAME_OBJECT).varint(number);
            return false;
        }
        if (count == known.length) {
            known = count == 0 ? new Object[FIRST_PLACES] : Arrays.copyOf(known, 4 * count);
            objects = known;
        }
        known[count] = value;
        objectCount = count + 1;
        return true;
    }

    /** The object's number, or -1 if it is to get the next. */
    private int lookUp(Object value) {
        GraphNumbering all = numbering();
        while (all.objectCount() < objectCount) {
            var _ = all.numberOfObject(objects[all.objectCount()]);
        }
        return all.numberOfObject(value);
    }

    /** For the object that was numbered last. */
    private void writeObject(Object value, Shape shape) {
        NeedsWalk.unless(depth < DirectCodec.MOST_DEPTH);
        writeType(shape);
        if (holders.length == 0) {
            holders = new int[DirectCodec.MOST_DEPTH];
        }
        holders[depth++] = objectCount - 1;
        shape.write(value, this);
        depth--;
    }

    private void writeType(Shape shape) {
        long[] known = types;
        int count = typeCount;
        for (int number = 0; number < count; number++) {
            if (known[number] == shape.id) {
                out.varint((long) Tag.FIRST_TYPE + number);
                return;
            }
        }
        if (count == known.length) {
            known = count == 0 ? new long[FIRST_PLACES] : Arrays.copyOf(known, 4 * count);
            types = known;
        }
        known[count] = shape.id;
        typeCount = count + 1;
        out.raw(shape.declaration, 0, shape.declaration.length);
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
            NeedsWalk.unless(!DistinctKeys.mayChange(parts[i], direct.codecs));
        }
    }

    @Override
    public void hold(Object values) {
        throw new NeedsWalk();
    }
}
