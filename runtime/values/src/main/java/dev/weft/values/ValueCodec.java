package dev.weft.values;

import dev.weft.RefusedError;
import dev.weft.model.Draft;
import dev.weft.model.Replaced;
import dev.weft.model.StateDiff;
import dev.weft.values.constant.NamedConstants;
import dev.weft.values.direct.DirectCodec;
import dev.weft.values.direct.PartialState;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.graph.ObjectTables;
import dev.weft.values.graph.Sequels;
import dev.weft.values.lending.BorrowedValues;
import dev.weft.values.lending.CallNotes;
import dev.weft.values.lending.LentValues;
import dev.weft.values.naming.AppClasses;
import dev.weft.values.object.UnmadeFields;
import dev.weft.values.patch.Folding;
import dev.weft.values.patch.LargeState;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.values.revision.StateSaver;
import dev.weft.values.undo.BodyFields;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Scratch;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Puts the parts of this package together for one application, and picks the cheapest that can do each job. */
public final class ValueCodec implements Values {
    private final ObjectTables tables;
    private final Folding folding;
    private final CodecRegistry codecs;
    private final DirectCodec direct;
    private final ToIntFunction<Field> bits;
    private final GraphCodec graphs;
    private final StateSaver saver;
    private final BodyFields bodyFields;
    private final RefusedStates refused;

    public ValueCodec(ClassLoader loader, References references) {
        AppClasses classes = new AppClasses(loader);
        codecs = new CodecRegistry(classes, references);
        NamedConstants constants = new NamedConstants(classes, codecs);
        tables = references;
        bits = references::bit;
        folding = new Folding(references);
        direct = new DirectCodec(codecs, constants);
        graphs = new GraphCodec(codecs, constants);
        saver = new StateSaver(direct, graphs, new Scratch(), tables);
        refused = new RefusedStates(graphs);
        bodyFields = new BodyFields(codecs, graphs, references, tables, references::bit);
    }

    @Override
    public void write(Out out, @Nullable Object[] values, String what) {
        var _ = writeArguments(out, values, what);
    }

    @Override
    public List<Object> writeArguments(Out out, @Nullable Object[] values, String what) {
        return direct.write(out, values) ? List.of() : graphs.writeCall(out, values, what);
    }

    @Override
    public @Nullable Object[] read(In in) {
        @Nullable Object[] values = direct.read(in);
        return values != null ? values : graphs.readValues(in);
    }

    @Override
    public @Nullable LentValues lend(
            Out out,
            @Nullable Object[] values,
            List<? extends @Nullable Object> lent,
            boolean mayComeBack,
            String what) {
        return LentValues.maybeWrite(graphs, codecs, out, values, lent, mayComeBack, null, what);
    }

    @Override
    public LentValues lend(
            Out out, @Nullable Object[] values, List<? extends @Nullable Object> lent, CallNotes notes, String what) {
        return Objects.requireNonNull(LentValues.maybeWrite(graphs, codecs, out, values, lent, true, notes, what));
    }

    @Override
    public BorrowedValues borrow(In in) {
        return new BorrowedValues(graphs, codecs, in);
    }

    @Override
    public Sequels sequels() {
        return new Sequels(graphs);
    }

    @Override
    public byte[] save(Object body) {
        try {
            return saver.save(body);
        } catch (RefusedError e) {
            return refused.unchangedState(body, e);
        }
    }

    @Override
    public @Nullable Draft maybeDraft(Object body, byte[] last, byte @Nullable [] room) {
        return saver.maybeDraft(body, last, room);
    }

    @Override
    public LargeState newLargeState(Object body, Consumer<Object> onUnreported) {
        return new LargeState(graphs, codecs, tables, body, onUnreported);
    }

    @Override
    public byte[] folded(Object body, byte[] state, @Nullable LargeState large) {
        return folding.ofLive(body, state, large);
    }

    @Override
    public void setHalfMade(Object body, boolean isHalfMade) {
        if (isHalfMade) {
            UnmadeFields.list(body, codecs.ofBody(body.getClass()));
        } else {
            UnmadeFields.unlist(body, codecs.ofBody(body.getClass()));
        }
    }

    @Override
    public boolean loadIfPlain(Object body, byte[] stored) {
        return fillIfPlain(body, stored, folding.of(stored));
    }

    /** The table is kept under the bytes that the caller knows. */
    private boolean fillIfPlain(Object body, byte[] stored, byte[] state) {
        ObjectTable table = direct.readState(state, body);
        if (table != null) {
            tables.putTable(body, stored, table);
        }
        return table != null;
    }

    @Override
    public @Nullable PartialState maybeLoadOnly(Object body, byte[] state, long fields) {
        return direct.readPart(state, body, fields, bits);
    }

    @Override
    public boolean writeIfPlain(Out out, @Nullable Object[] values) {
        return direct.write(out, values);
    }

    @Override
    public boolean load(Object body, byte[] stored) {
        byte[] state = folding.of(stored);
        if (fillIfPlain(body, stored, state)) {
            return false;
        }
        GraphCodec.Loaded loaded = graphs.readState(new In(state), body);
        tables.putTable(body, stored, loaded.table());
        refused.loaded(body, state);
        return loaded.hasAddedFields();
    }

    @Override
    public StateDiff compare(Object body, byte[] state, Runnable beforeSave) {
        return bodyFields.compare(body, folding.of(state), beforeSave);
    }

    @Override
    public Replaced restore(Object body, byte[] state, long keep) {
        Replaced replaced = bodyFields.restore(body, folding.of(state), keep);
        refused.undone(body, codecs.ofBody(body.getClass())::scratch);
        return replaced;
    }

    @Override
    public String fieldNames(Object body, long fields) {
        return bodyFields.names(body, fields);
    }
}
