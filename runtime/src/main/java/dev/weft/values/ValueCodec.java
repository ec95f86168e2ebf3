package dev.weft.values;

import dev.weft.model.StateDiff;
import dev.weft.model.StateEdit;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Scratch;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link Values}. One instance serves one application. */
public final class ValueCodec implements Values {
    /** The most bytes that one call's arguments, or its result, may take. */
    public static final int MAX_CALL_BYTES = 32 << 20;

    /** The most bytes that one object's state may take. */
    public static final int MAX_STATE_BYTES = 128 << 20;

    /** A synchronized collection is read without its lock, which a parked thread may hold; a torn read is retried. */
    private static final int SAVE_ATTEMPTS = 64;

    /** A {@link Revision} is for a state of at least this size, with a value in at least so many bytes. */
    private static final int LEAST_DRAFT_BYTES = 1 << 14;

    private static final int BYTES_PER_VALUE = 256;

    private final Kinds kinds;
    private final Drafts drafts = new Drafts();

    private final Scratch scratch = new Scratch();

    /** Lent as the {@link Scratch} is. One that has thrown is not given back. */
    private final AtomicReference<@Nullable GraphWriter> spareWriter = new AtomicReference<>();

    private final AtomicReference<@Nullable GraphReader> spareReader = new AtomicReference<>();

    private final ClassValue<List<BodyField>> bodyFields = new ClassValue<>() {
        @Override
        protected List<BodyField> computeValue(Class<?> type) {
            return kinds.ofBody(type).slots.values().stream()
                    .map(slot -> new BodyField(slot, kinds.references.bit(slot.field)))
                    .toList();
        }
    };

    public ValueCodec(ClassLoader loader, References references) {
        this.kinds = new Kinds(loader, references);
    }

    @Override
    public void write(Out out, @Nullable Object[] values, String what) {
        int start = out.size();
        if (FlatGraphs.write(values, out, kinds)) {
            return;
        }
        out.truncate(start);
        GraphWriter writer = writer(out, MAX_CALL_BYTES, values);
        writer.writeCall(what);
        giveBack(writer);
    }

    private GraphWriter writer(Out out, int limit, @Nullable Object[] roots) {
        GraphWriter writer = spareWriter.getAndSet(null);
        return writer == null ? new GraphWriter(kinds, out, limit, roots) : writer.begin(out, limit, roots);
    }

    private void giveBack(GraphWriter writer) {
        writer.clear();
        spareWriter.setRelease(writer);
    }

    private GraphReader reader(In in) {
        GraphReader reader = spareReader.getAndSet(null);
        return reader == null ? new GraphReader(kinds, in) : reader.begin(in);
    }

    private void giveBack(GraphReader reader) {
        reader.clear();
        spareReader.setRelease(reader);
    }

    @Override
    public @Nullable Object[] read(In in) {
        int start = in.position();
        @Nullable Object[] flat = FlatGraphs.read(in, kinds);
        if (flat != null) {
            return flat;
        }
        in.rewind(start);
        GraphReader reader = reader(in);
        @Nullable Object[] values = reader.readValues();
        giveBack(reader);
        return values;
    }

    @Override
    public byte[] save(Object body) {
        ObjectKind kind = kinds.ofBody(body.getClass());
        byte[] flat = saveFlat(body, kind);
        if (flat != null) {
            return flat;
        }
        Drafts.Entry entry = kind.hasBeenLarge ? drafts.take(body) : null;
        Revision.Draft revised = entry == null ? null : revise(entry);
        if (revised == null) {
            return write(body, kind, entry);
        }
        kinds.references.enrol(body, revised.state(), revised.tape());
        return revised.state();
    }

    private byte @Nullable [] saveFlat(Object body, ObjectKind kind) {
        FlatClass flat = kind.flat(kinds);
        if (flat == null) {
            return null;
        }
        Out out = scratch.take();
        if (!flat.write(body, out.u8(Tag.VERSION).u8(1), kinds)) {
            scratch.giveBack(out);
            return null;
        }
        byte[] state = scratch.finish(out);
        kinds.references.enrol(body, state, flat.roster(body));
        return state;
    }

    @Override
    public @Nullable StateEdit edit(
            Object body, byte[] state, ChangeTracker tracker, ChangeTracker.@Nullable Listener listener) {
        StateEdit edit = tracker.edit(kinds, scratch, body, state, listener);
        if (edit != null) {
            drafts.take(body); // its bytes may be overwritten
        }
        return edit;
    }

    private Revision.@Nullable Draft revise(Drafts.Entry entry) {
        Revision.Draft old = entry.draft;
        // Its writer holds on to all that has ever been in the state.
        if (old == null || old.writer().numbered() > 2 * old.tape().size) {
            return null;
        }
        Revision.Draft draft;
        try {
            draft = new Revision(old).run();
        } catch (Unfit | ConcurrentModificationException e) {
            draft = null; // writing it afresh names the field, or tries again
        }
        entry.draft = draft;
        if (draft == null) {
            entry.failed();
            return null;
        }
        entry.succeeded();
        drafts.put(entry);
        return draft;
    }

    private byte[] write(Object body, ObjectKind kind, Drafts.@Nullable Entry entry) {
        for (int attempt = 1; ; attempt++) {
            Out out = scratch.take();
            GraphWriter writer = writer(out, MAX_STATE_BYTES, new Object[] {body});
            writer.tape = entry != null && entry.wantsTape() ? new Tape(LEAST_DRAFT_BYTES / BYTES_PER_VALUE) : null;
            try {
                writer.writeBody(body, kind);
            } catch (ConcurrentModificationException e) {
                if (attempt < SAVE_ATTEMPTS) {
                    continue;
                }
                throw new Unfit("another thread keeps changing one of its collections. Use a concurrent collection", e)
                        .refusal("cannot save " + body.getClass().getName());
            }
            byte[] state = scratch.finish(out);
            kinds.references.enrol(body, state, writer.roster());
            if (state.length >= LEAST_DRAFT_BYTES && entry != null) {
                remember(entry, state, writer);
            } else if (state.length >= LEAST_DRAFT_BYTES) {
                kind.hasBeenLarge = true;
                drafts.put(new Drafts.Entry(body));
            }
            if (writer.tape == null) {
                giveBack(writer);
            }
            return state;
        }
    }

    /** A state that is mostly arrays of primitives is written as quickly as it is compared. */
    private void remember(Drafts.Entry entry, byte[] state, GraphWriter writer) {
        Tape tape = writer.tape;
        boolean useful = tape != null && !tape.spoilt && tape.size > state.length / BYTES_PER_VALUE;
        entry.draft = tape != null && useful ? new Revision.Draft(state, tape, writer) : null;
        if (tape != null && !useful) {
            entry.failed();
        }
        drafts.put(entry);
    }

    @Override
    public void load(Object body, byte[] state) {
        FlatClass flat = kinds.ofBody(body.getClass()).flat(kinds);
        In in = new In(state);
        if (flat != null
                && in.u8() == Tag.VERSION
                && in.u8() == 1
                && flat.read(body, in, kinds)
                && in.remaining() == 0) {
            kinds.references.enrol(body, state, flat.roster(body));
            return;
        }
        in.rewind(0);
        GraphReader reader = reader(in);
        reader.readBody(body);
        kinds.references.enrol(body, state, reader.roster());
        giveBack(reader);
    }

    @Override
    public StateDiff compare(Object body, byte[] state, Runnable beforeSave) {
        return new FieldState(kinds, bodyFields.get(body.getClass()), body, state, beforeSave);
    }

    @Override
    public String fieldNames(Object body, long fields) {
        return bodyFields.get(body.getClass()).stream()
                .filter(field -> field.isIn(fields))
                .map(field -> body.getClass().getSimpleName() + "." + field.slot.field.getName())
                .collect(Collectors.joining(" and "));
    }

    @Override
    public long restore(Object body, byte[] state, long keep) {
        return new FieldState(kinds, bodyFields.get(body.getClass()), body, state, () -> {}).restore(keep);
    }
}
