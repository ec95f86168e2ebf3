package dev.weft.values.tracking;

import dev.weft.model.StateEdit;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.graph.ObjectTables;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.wire.Out;
import dev.weft.wire.Scratch;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Saves a large body as an edit of its last state, from what its {@link ChangeTracker} was told. */
public final class StateEditor {
    private final CodecRegistry codecs;
    private final GraphCodec graphs;
    private final Scratch scratch;
    private final ObjectTables tables;
    private final ToIntFunction<Field> bitOf;

    /** {@code bitOf} gives a field's place in the masks that a {@link ChangeTracker.Listener} gets. */
    public StateEditor(
            CodecRegistry codecs, GraphCodec graphs, Scratch scratch, ObjectTables tables, ToIntFunction<Field> bitOf) {
        this.codecs = codecs;
        this.graphs = graphs;
        this.scratch = scratch;
        this.tables = tables;
        this.bitOf = bitOf;
    }

    /** Null if the body must be saved whole. */
    public @Nullable StateEdit edit(
            Object body, byte[] state, ChangeTracker tracker, ChangeTracker.@Nullable Listener listener) {
        return tracker.edit(body, state, listener, out -> newIndex(body, out), scratch, tables);
    }

    private StateIndex newIndex(Object body, Out out) {
        long[] fieldBits = Arrays.stream(codecs.ofBody(body.getClass()).references())
                .mapToLong(slot -> 1L << bitOf.applyAsInt(slot.field()))
                .toArray();
        return new StateIndex(graphs, body, fieldBits, out);
    }
}
