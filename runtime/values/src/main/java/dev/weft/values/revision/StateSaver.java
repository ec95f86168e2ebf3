package dev.weft.values.revision;

import dev.weft.RefusedError;
import dev.weft.model.Draft;
import dev.weft.values.direct.DirectCodec;
import dev.weft.values.format.ValueException;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.graph.GraphNumbering;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.graph.ObjectTables;
import dev.weft.wire.Out;
import dev.weft.wire.Scratch;
import java.util.ConcurrentModificationException;
import org.jspecify.annotations.Nullable;

/** Saves a whole state, by a {@link Revision} if it is large and was saved lately, and else by writing it afresh. */
public final class StateSaver {
    /** A synchronized collection is read without its lock, which a parked thread may hold; a torn read is retried. */
    private static final int SAVE_ATTEMPTS = 64;

    /** A revision is for a state of at least this size, with a value in at least so many bytes. */
    private static final int LEAST_BYTES = 1 << 14;

    private static final int BYTES_PER_VALUE = 256;

    private final DirectCodec direct;
    private final GraphCodec graphs;
    private final Scratch scratch;
    private final ObjectTables tables;
    private final RevisionCache cache = new RevisionCache();

    public StateSaver(DirectCodec direct, GraphCodec graphs, Scratch scratch, ObjectTables tables) {
        this.direct = direct;
        this.graphs = graphs;
        this.scratch = scratch;
        this.tables = tables;
    }

    public byte[] save(Object body) {
        RevisionCache.Entry entry = cache.take(body);
        Revision.LastSave revised = entry == null ? null : revise(entry);
        if (revised != null) {
            tables.putTable(body, revised.state(), revised.log());
            return revised.state();
        }
        for (int attempt = 1; ; attempt++) {
            try {
                return entry != null && entry.wantsLog() ? writeWithLog(body, entry) : write(body, entry);
            } catch (ConcurrentModificationException e) {
                if (attempt == SAVE_ATTEMPTS) {
                    throw new ValueException(
                                    "another thread keeps changing one of its collections. Use a concurrent collection",
                                    e)
                            .refusal("cannot save " + body.getClass().getName());
                }
            }
        }
    }

    /** See {@code Values.maybeDraft}. Most states keep their length, and are then written straight into their own array. */
    public @Nullable Draft maybeDraft(Object body, byte[] last, byte @Nullable [] room) {
        if (last.length >= LEAST_BYTES) {
            return null;
        }
        Out out = Out.over(room != null ? room : new byte[last.length]);
        try {
            ObjectTable table = direct.writeState(out, body);
            return table == null ? null : new DirectDraft(tables, body, out.finish(), table);
        } catch (RefusedError | RuntimeException _) {
            return null; // it may have met a collection in mid-change; a save says what is wrong, if anything is
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record DirectDraft(ObjectTables tables, Object body, byte[] state, ObjectTable table) implements Draft {
        @Override
        public void adopt() {
            tables.putTable(body, state, table);
        }
    }

    private Revision.@Nullable LastSave revise(RevisionCache.Entry entry) {
        Revision.LastSave old = entry.last;
        // Its numbering holds on to all that has ever been in the state.
        if (old == null || old.numbering().size() > 2 * old.log().size) {
            return null;
        }
        Revision.LastSave next;
        try {
            next = new Revision(graphs, old).run();
        } catch (ValueException | ConcurrentModificationException e) {
            next = null; // writing it afresh names the field, or tries again
        }
        entry.last = next;
        if (next == null) {
            entry.failed();
            return null;
        }
        entry.succeeded();
        cache.put(entry);
        return next;
    }

    private byte[] write(Object body, RevisionCache.@Nullable Entry entry) {
        Out out = scratch.take();
        ObjectTable table = direct.writeState(out, body);
        if (table == null) {
            table = graphs.writeState(out, body);
        }
        byte[] state = scratch.finish(out);
        tables.putTable(body, state, table);
        if (state.length >= LEAST_BYTES) {
            RevisionCache.Entry kept = entry != null ? entry : new RevisionCache.Entry(body);
            kept.last = null;
            cache.put(kept);
        }
        return state;
    }

    private byte[] writeWithLog(Object body, RevisionCache.Entry entry) {
        Out out = scratch.take();
        WriteLog log = new WriteLog(LEAST_BYTES / BYTES_PER_VALUE);
        GraphNumbering numbering = graphs.writeState(out, body, log);
        byte[] state = scratch.finish(out);
        tables.putTable(body, state, numbering.table());
        if (state.length >= LEAST_BYTES) {
            // A state that is mostly arrays of primitives is written as quickly as it is compared.
            boolean useful = !log.unrepeatable && log.size > state.length / BYTES_PER_VALUE;
            entry.last = useful ? new Revision.LastSave(state, log, numbering) : null;
            if (!useful) {
                entry.failed();
            }
            cache.put(entry);
        }
        return state;
    }
}
