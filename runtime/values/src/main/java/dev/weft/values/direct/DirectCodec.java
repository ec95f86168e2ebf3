package dev.weft.values.direct;

import dev.weft.values.format.Scalars;
import dev.weft.values.format.Tag;
import dev.weft.values.graph.ConstantFinder;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.wire.In;
import dev.weft.wire.Out;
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
        int next = 0;
        while (next < values.length && writeScalar(values[next], out)) {
            next++;
        }
        if (next == values.length) {
            return true; // most results need no writer
        }
        DirectWriter writer = takeWriter();
        boolean written = writer.writeCall(out, values, next);
        giveBack(writer);
        if (!written) {
            out.truncate(start);
        }
        return written;
    }

    private boolean writeScalar(@Nullable Object value, Out out) {
        return (value == null || constants.maybeCompared(value, true) == null) && Scalars.write(value, out);
    }

    /** Null if the values need the general walk. */
    public @Nullable Object @Nullable [] read(In in) {
        int start = in.position();
        if (in.u8() == Tag.VERSION && in.u8() == 1) {
            int tag = in.u8();
            if (tag < Tag.STRING) {
                return new Object[] {Scalars.read(tag, in)}; // most results need no reader
            }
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
        DirectReader reader = takeReader();
        ObjectTable table = reader.readState(new In(state), blank, shape);
        giveBack(reader);
        return table;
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
