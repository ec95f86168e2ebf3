package dev.weft.values.graph;

import dev.weft.RefusedError;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.reflect.WeakIdentityMap;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.values.registry.PooledValues;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.BitSet;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes and reads whole graphs by walking them. Safe for many threads. */
public final class GraphCodec {
    private final CodecRegistry codecs;
    private final ConstantFinder constants;
    final PooledValues pooled;

    /** For each body, the values of removed fields that are in its state. Nothing else holds those strongly. */
    private final WeakIdentityMap<List<?>> carried = new WeakIdentityMap<>();

    /** A thread that finds a spare taken makes a new one. One that has thrown is not given back. */
    private final AtomicReference<@Nullable Spare> spareWriter = new AtomicReference<>();

    private final AtomicReference<@Nullable GraphReader> spareReader = new AtomicReference<>();

    private record Spare(GraphWriter writer, GraphNumbering numbering) {}

    public GraphCodec(CodecRegistry codecs, ConstantFinder constants) {
        this.codecs = codecs;
        this.constants = constants;
        this.pooled = new PooledValues(codecs, this::copiedParts);
    }

    /** The objects in the value of which two reads give two. Hooks run only on whole copies, since they may change their parts. */
    private List<Object> copiedParts(Object value) {
        EncodedValue encoded = encode(value);
        byte[] bytes = encoded.bytes();
        if (bytes == null) {
            return List.of(value); // the save gives the reason
        }
        GraphReader first = newReader();
        GraphReader second = newReader();
        try {
            first.readTrial(new In(bytes), null, Reading.TRIAL);
            second.readTrial(new In(bytes), null, Reading.TRIAL);
        } catch (RefusedError _) {
            return List.of(value); // a load keeps the copy if a hook throws
        }
        List<Object> these = first.table().objects();
        List<Object> those = second.table().objects();
        return IntStream.range(0, these.size())
                .filter(i -> these.get(i) != those.get(i))
                .mapToObj(encoded.objects()::get)
                .toList();
    }

    /** Writes arguments or a result as one graph. {@code what} names them in errors. Returns the callbacks with data in it. */
    public List<Object> writeCall(Out out, @Nullable Object[] values, String what) {
        Spare spare = takeWriter();
        spare.writer.writeCall(out, values, what);
        List<Object> callbacks = spare.writer.callbacks();
        giveBack(spare);
        return callbacks;
    }

    public @Nullable Object[] readValues(In in) {
        GraphReader reader = takeReader();
        @Nullable Object[] values = reader.readValues(in);
        giveBack(reader);
        return values;
    }

    /**
     * Writes a call's graph whose numbers go on from those of the known objects, which its reader has too. A null only takes up a
     * number. Each new object goes with its identity hash, since a library's table of copies may be read back with their originals.
     */
    public ObjectTable writeAfter(
            List<? extends @Nullable Object> known, Out out, @Nullable Object[] values, String what) {
        Spare spare = takeWriter();
        for (Object object : known) {
            if (object == null || spare.numbering.numberOfObject(object) >= 0) {
                spare.numbering.numberOfObject(new Object());
            }
        }
        if (known.isEmpty()) {
            spare.writer.writeCall(out, values, what, GraphWriter.Hashes.ALL);
        } else {
            spare.writer.writeSequel(out, values, what);
        }
        ObjectTable table = spare.numbering.table();
        giveBack(spare);
        return table;
    }

    /** Reads what {@link #writeAfter} has written. The objects in {@code reuse} are filled in place of new ones. The {@code opaqueRoots} stay as bytes, like the values of removed fields. */
    public Numbered readAfter(List<Object> known, BitSet opaqueRoots, @Nullable Reuse reuse, In in) {
        GraphReader reader = newReader();
        return new Numbered(reader.readAfter(known, opaqueRoots, reuse, in), reader.table(), reader.withDefaults());
    }

    /** A call's values, all their objects, and those that have been given defaults for added fields. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    public record Numbered(@Nullable Object[] values, ObjectTable table, List<Object> withDefaults) {}

    public Numbered readNumbered(In in) {
        GraphReader reader = takeReader();
        Numbered read = new Numbered(reader.readValues(in), reader.table(), reader.withDefaults());
        giveBack(reader);
        return read;
    }

    /** A writer of heads that are only compared with each other. */
    public PartWriter headWriter() {
        return new PartWriter(newWriter(new GraphNumbering(), null));
    }

    /** Writes the fields of a shared object's body. */
    public ObjectTable writeState(Out out, Object body) {
        Spare spare = takeWriter();
        spare.writer.writeState(out, body);
        ObjectTable table = spare.numbering.table();
        giveBack(spare);
        return table;
    }

    /** As {@link #writeState(Out, Object)}, and returns what a {@link #partWriter} needs to go on from there. */
    public GraphNumbering writeState(Out out, Object body, WriteListener listener) {
        GraphNumbering numbering = new GraphNumbering();
        newWriter(numbering, listener).writeState(out, body);
        return numbering;
    }

    /** A state's objects, and whether their classes have fields that it lacked. */
    public record Loaded(ObjectTable table, boolean hasAddedFields) {}

    /** Fills the fields of a blank body. */
    public Loaded readState(In in, Object blank) {
        GraphReader reader = takeReader();
        reader.readState(in, blank);
        Loaded loaded = new Loaded(reader.table(), reader.hasAddedFields());
        giveBack(reader);
        return loaded;
    }

    /** Reads a live body's state into a blank copy of it. Without {@code reuse}, the copy is only fit to be looked at. */
    public ObjectTable readCopy(byte[] state, Object blank, Object liveBody, @Nullable Reuse reuse) {
        GraphReader reader = newReader();
        reader.readCopy(new In(state), blank, liveBody, reuse);
        return reader.table();
    }

    /** Writes the value alone. It has no identity hash codes, so that equal values match. */
    public EncodedValue encode(@Nullable Object value) {
        return encode(value, GraphWriter.Hashes.NONE);
    }

    EncodedValue encode(@Nullable Object value, GraphWriter.Hashes hashes) {
        GraphNumbering numbering = new GraphNumbering();
        return encode(value, hashes, newWriter(numbering, null), numbering);
    }

    /** Bytes that are the same in every release, since saved states have their hash. The function gives the layouts that it was first taken of. */
    public EncodedValue encodeForStoredHash(Object value, UnaryOperator<TypeLayout> layouts) {
        GraphNumbering numbering = new GraphNumbering();
        return encode(value, GraphWriter.Hashes.NONE, newWriter(numbering, null).withLayouts(layouts), numbering);
    }

    private static EncodedValue encode(
            @Nullable Object value, GraphWriter.Hashes hashes, GraphWriter writer, GraphNumbering numbering) {
        Out out = new Out();
        try {
            writer.writeAlone(out, value, hashes);
            return new EncodedValue(out.toBytes(), numbering.table().objects());
        } catch (RefusedError | ConcurrentModificationException e) {
            return new EncodedValue(null, numbering.table().objects());
        }
    }

    /** A writer of more values for the state that has that numbering. */
    public PartWriter partWriter(GraphNumbering numbering, WriteListener listener) {
        return new PartWriter(newWriter(numbering, listener));
    }

    GraphWriter newWriter(GraphNumbering numbering, @Nullable WriteListener listener) {
        return new GraphWriter(this, codecs, constants, numbering, listener);
    }

    GraphReader newReader() {
        return new GraphReader(codecs, carried);
    }

    void setCarried(Object body, List<?> values) {
        carried.put(body, values);
    }

    private Spare takeWriter() {
        Spare spare = spareWriter.getAndSet(null);
        if (spare == null) {
            GraphNumbering numbering = new GraphNumbering();
            spare = new Spare(newWriter(numbering, null), numbering);
        }
        return spare;
    }

    private void giveBack(Spare spare) {
        spare.writer.clear();
        spare.numbering.clear();
        spareWriter.setRelease(spare);
    }

    private GraphReader takeReader() {
        GraphReader reader = spareReader.getAndSet(null);
        return reader == null ? newReader() : reader;
    }

    private void giveBack(GraphReader reader) {
        reader.clear();
        spareReader.setRelease(reader);
    }
}
