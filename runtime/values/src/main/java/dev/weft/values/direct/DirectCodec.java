package dev.weft.values.direct;

import dev.weft.values.format.Scalars;
import dev.weft.values.format.Tag;
import dev.weft.values.format.ValueException;
import dev.weft.values.graph.ConstantFinder;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.reflect.RawMemory;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A short cut for graphs of plain data: shallow ones whose classes are unchanged, and whose reading runs none of the application's code.
 * It gives and takes the very bytes of the general walk, and leaves all else to that, errors included. A method that gives up leaves
 * its buffer as it was. Safe for many threads.
 */
public final class DirectCodec {

    /** Bounds the recursion to a few kilobytes of stack. */
    static final int MOST_DEPTH = 12;

    private final CodecRegistry codecs;
    private final ConstantFinder constants;
    private final Shapes shapes;

    /** A thread that finds a spare taken makes a new one. One that has thrown is not given back. */
    private final AtomicReference<@Nullable DirectWriter> spareWriter = new AtomicReference<>();

    private final AtomicReference<@Nullable DirectReader> spareReader = new AtomicReference<>();

    public DirectCodec(CodecRegistry codecs, ConstantFinder constants) {
        this.codecs = codecs;
        this.constants = constants;
        this.shapes = new Shapes(codecs);
    }

    /** False if the values need the general walk. */
    public boolean write(Out out, @Nullable Object[] values) {
        int start = out.size();
        out.u8(Tag.VERSION).varint(values.length);
        int next = writeScalars(out, values, 0);
        if (next == values.length || writeFlat(out, values, next)) {
            return true; // most calls need no writer
        }
        DirectWriter writer = takeWriter();
        boolean written = writer.writeCall(out, values, next);
        giveBack(writer);
        if (!written) {
            out.truncate(start);
        }
        return written;
    }

    /** Returns the index of the first value that is no scalar. */
    private int writeScalars(Out out, @Nullable Object[] values, int from) {
        int next = from;
        while (next < values.length
                && (values[next] == null || constants.maybeCompared(values[next], true) == null)
                && Scalars.write(values[next], out)) {
            next++;
        }
        return next;
    }

    /** Writes nothing unless the values from that index on are a flat object and then scalars. */
    private boolean writeFlat(Out out, @Nullable Object[] values, int index) {
        Object value = Objects.requireNonNull(values[index]);
        Shapes.OfClass known;
        try {
            known = Scalars.isScalarType(value.getClass()) ? null : shapes.of(value.getClass());
        } catch (ValueException _) {
            return false;
        }
        Shape shape = known == null || !known.fitsCalls() ? null : known.shape();
        FlatClass flat = shape == null ? null : shape.flat;
        if (shape == null
                || flat == null
                || flat.codec.carriesFields()
                || !flat.codec.isOrdinary()
                || constants.maybeCompared(value, true) != null) {
            return false;
        }
        int start = out.size();
        out.raw(shape.declaration, 0, shape.declaration.length);
        boolean written = flat.write(flat.newTable(value), out, constants)
                && writeScalars(out, values, index + 1) == values.length;
        if (!written) {
            out.truncate(start);
        }
        return written;
    }

    /** Null unless the values are scalars, with at most one flat object among them. */
    private @Nullable Object @Nullable [] readFlat(In in) {
        try {
            int count = in.u8() == Tag.VERSION ? in.count() : Integer.MAX_VALUE;
            if (count > in.remaining()) {
                return null;
            }
            @Nullable Object[] values = new Object[count];
            boolean hasObject = false;
            for (int i = 0; i < count; i++) {
                int tag = in.count();
                if (tag <= Tag.STRING) {
                    values[i] = FlatClass.readScalar(tag, in);
                    continue;
                }
                Shape shape = tag == Tag.NEW_TYPE && !hasObject ? shapes.maybeDescribed(in) : null;
                FlatClass flat = shape == null ? null : shape.flat;
                if (flat == null) {
                    return null;
                }
                hasObject = true;
                Object value = RawMemory.blank(flat.codec.type());
                if (!flat.read(flat.newTable(value), in)) {
                    return null;
                }
                values[i] = value;
            }
            return values;
        } catch (RuntimeException _) {
            return null;
        }
    }

    /** Null if the values need the general walk. */
    public @Nullable Object @Nullable [] read(In in) {
        int start = in.position();
        @Nullable Object[] flat = readFlat(in);
        if (flat != null) {
            return flat; // most calls need no reader
        }
        in.rewind(start);
        DirectReader reader = takeReader();
        @Nullable Object[] values = reader.readCall(in);
        giveBack(reader);
        if (values == null) {
            in.rewind(start);
        }
        return values;
    }

    /** Null if the body needs the general walk. */
    public @Nullable ObjectTable writeState(Out out, Object body) {
        Shape shape = shapes.maybeOfBody(body.getClass());
        if (shape == null || shape.skipsWrite()) {
            return null;
        }
        int start = out.size();
        FlatClass flat = shape.flat;
        if (flat != null && !flat.codec.carriesFields()) {
            Object[] objects = flat.newTable(body);
            out.u8(Tag.VERSION).u8(1).raw(shape.declaration, 0, shape.declaration.length);
            if (flat.write(objects, out, constants)) {
                return ObjectTable.of(objects);
            }
            out.truncate(start);
        }
        DirectWriter writer = takeWriter();
        ObjectTable table = writer.writeState(out, body, shape);
        giveBack(writer);
        if (table == null) {
            out.truncate(start);
        }
        return table;
    }

    /** Null if the state needs the general walk, in which case some of the body's fields may have been set. */
    public @Nullable ObjectTable readState(byte[] state, Object blank) {
        Shape shape = shapes.maybeOfBody(blank.getClass());
        if (shape == null || shape.skipsRead()) {
            return null;
        }
        ObjectTable flat = readFlatState(new In(state), blank, shape);
        if (flat != null) {
            return flat;
        }
        DirectReader reader = takeReader();
        ObjectTable table = reader.readState(new In(state), blank, shape);
        giveBack(reader);
        return table;
    }

    private static @Nullable ObjectTable readFlatState(In in, Object blank, Shape shape) {
        FlatClass flat = shape.flat;
        if (flat == null) {
            return null;
        }
        Object[] objects = flat.newTable(blank);
        try {
            return in.u8() == Tag.VERSION
                            && in.u8() == 1
                            && Shape.skip(in, shape.declaration)
                            && flat.read(objects, in)
                            && in.remaining() == 0
                    ? ObjectTable.of(objects)
                    : null;
        } catch (RuntimeException _) {
            return null;
        }
    }

    private DirectWriter takeWriter() {
        DirectWriter writer = spareWriter.getAndSet(null);
        return writer == null ? new DirectWriter(codecs, constants, shapes) : writer;
    }

    private void giveBack(DirectWriter writer) {
        writer.clear();
        spareWriter.setRelease(writer);
    }

    private DirectReader takeReader() {
        DirectReader reader = spareReader.getAndSet(null);
        return reader == null ? new DirectReader(codecs, shapes) : reader;
    }

    private void giveBack(DirectReader reader) {
        reader.clear();
        spareReader.setRelease(reader);
    }
}
