package dev.weft.values.undo;

import dev.weft.model.Replaced;
import dev.weft.model.StateDiff;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.graph.ObjectTables;
import dev.weft.values.reflect.PerClass;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.values.registry.SharedReferences;
import java.lang.reflect.Field;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** Works on single fields of a body, by comparing them with its last state. A set of fields is a mask of bits. */
public final class BodyFields {
    private final CodecRegistry codecs;
    private final GraphCodec graphs;
    private final SharedReferences references;
    private final ObjectTables tables;
    private final PerClass<List<BodyField>> byClass;

    /** {@code bitOf} gives a field's place in the masks. */
    public BodyFields(
            CodecRegistry codecs,
            GraphCodec graphs,
            SharedReferences references,
            ObjectTables tables,
            ToIntFunction<Field> bitOf) {
        this.codecs = codecs;
        this.graphs = graphs;
        this.references = references;
        this.tables = tables;
        this.byClass = new PerClass<>() {
            @Override
            protected List<BodyField> computeValue(Class<?> type) {
                return codecs.ofBody(type).slots().values().stream()
                        .map(slot -> new BodyField(slot, bitOf.applyAsInt(slot.field())))
                        .toList();
            }
        };
    }

    /** The action runs before the result writes a state. */
    public StateDiff compare(Object body, byte[] state, Runnable beforeSave) {
        return new FieldDiff(codecs, graphs, references, tables, byClass.get(body.getClass()), body, state, beforeSave);
    }

    /** Restores all fields but those in {@code keep}. */
    public Replaced restore(Object body, byte[] state, long keep) {
        return new FieldRestorer(codecs, graphs, body, new SavedCopy(graphs, body, state))
                .restore(byClass.get(body.getClass()), state, keep, tables);
    }

    /** The fields' names, for a message. */
    public String names(Object body, long fields) {
        return byClass.get(body.getClass()).stream()
                .filter(field -> field.isIn(fields))
                .map(field -> body.getClass().getSimpleName() + "."
                        + field.slot.field().getName())
                .collect(Collectors.joining(" and "));
    }
}
