package dev.weft.values.patch;

import dev.weft.RefusedError;
import dev.weft.model.Draft;
import dev.weft.model.PatchedState;
import dev.weft.values.format.SizeLimits;
import dev.weft.values.format.ValueException;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.graph.GraphNumbering;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.graph.ObjectTables;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Saves one large body by patches, and says when it must be saved whole. Every change to its parts must be reported to its {@link
 * #shadows}, and no other thread may change them during a save. It is used by the body's holder or saver.
 */
public final class LargeState {
    /** Shadows that served no save are made again only after up to two to the power of this many whole saves. */
    private static final int MOST_MISSES = 5;

    private final GraphCodec graphs;
    private final CodecRegistry codecs;
    private final ObjectTables tables;
    private final Object body;
    private final Consumer<Object> onUnreported;

    /** A soft reference would not do, since each collection that a node asks for clears those. */
    private volatile @Nullable Shadows shadows;

    /** The stored state that the shadows are of. */
    private byte[] base = Bytes.NONE;

    private int length;
    private long garbage;
    private boolean hasServed = true;
    private int misses;
    private int skips;

    /** @param onUnreported is given an object that was found to have changed with no report */
    public LargeState(
            GraphCodec graphs, CodecRegistry codecs, ObjectTables tables, Object body, Consumer<Object> onUnreported) {
        this.graphs = graphs;
        this.codecs = codecs;
        this.tables = tables;
        this.body = body;
        this.onUnreported = onUnreported;
    }

    /** Null while nothing needs to be reported. */
    public @Nullable Shadows shadows() {
        return shadows;
    }

    /** The body is changed in some way that is not reported. */
    public void forget() {
        shadows = null;
    }

    /** Saves the whole body, and makes its shadows. Null if those have been of no use lately, and an ordinary save must follow. */
    public byte @Nullable [] maybeSave() {
        Shadows old = shadows();
        boolean wasPatched = length > base.length;
        boolean excusesEqualKeys = wasPatched && (old == null || !old.keys.hasMoved());
        forget();
        if (!wasPatched && skips > 0) {
            skips--;
            return null;
        }
        Out out = new Out(Math.max(length, PatchedState.LEAST_BYTES));
        NewShadows made = new NewShadows(List.of(), excusesEqualKeys);
        GraphNumbering numbering = graphs.writeState(out, body, made);
        base = out.finish();
        length = base.length;
        garbage = 0;
        tables.putTable(body, base, numbering.table());
        if (!made.isUnrepeatable && length >= PatchedState.LEAST_BYTES) {
            shadows = new Shadows(graphs, codecs, numbering, made.writtenIn(base));
        }
        misses = hasServed ? 0 : Math.min(misses + 1, MOST_MISSES);
        skips = (1 << misses) / 2 - 1;
        hasServed = false;
        return base;
    }

    /** What must be appended to that state, which is the stored one. It is empty if nothing has changed, and null if only a whole save will do. */
    public @Nullable Draft maybePatch(PatchedState stored) {
        Shadows current = shadowsOf(stored);
        if (current == null) {
            return null;
        }
        try {
            PatchWriter writer = current.prepare();
            Patch patch = new Patch(current, writer, writer.finish(), writer.countGarbage());
            if (!isWorthKeeping(patch)) {
                audit(current, writer);
                return null;
            }
            hasServed = true;
            skips = 0;
            return patch;
        } catch (PatchWriter.NeedsWholeSave | ValueException | RefusedError | ConcurrentModificationException _) {
            current.lose(); // the whole save gives any refusal
            return null;
        }
    }

    /**
     * Whether the body is as that state has it, which is the stored one. If it {@code mayChange}, what differs is first put back in place,
     * as far as that is simple. So no thread may then hold a part.
     */
    public boolean tryToUndo(PatchedState stored, boolean mayChange) {
        Shadows current = shadowsOf(stored);
        if (current == null) {
            return false;
        }
        try {
            if (mayChange && !current.tryToTakeBack()) {
                return false;
            }
            PatchWriter rest = current.prepare();
            if (rest.isEmpty()) {
                current.adopt(rest);
            }
            return rest.isEmpty();
        } catch (RuntimeException | RefusedError _) {
            return false; // a key may throw, and the general undoing copes with that
        }
    }

    private @Nullable Shadows shadowsOf(PatchedState stored) {
        if (stored.length() != length || !Arrays.equals(stored.base(), base)) {
            return null;
        }
        base = stored.base(); // the next comparison is then one of references
        return shadows();
    }

    /** So the whole saves cost at most a fixed multiple of the patches, and the stored state of what is in use. */
    private boolean isWorthKeeping(Patch patch) {
        long next = (long) length + patch.bytes.length;
        return next <= Math.min(base.length + base.length / 2, SizeLimits.MAX_STATE_BYTES)
                && garbage + patch.unused <= next / 2;
    }

    /** The whole save that follows has any change that was missed. This is so that it does not pass in silence. */
    private void audit(Shadows current, PatchWriter writer) {
        if (length > base.length) {
            current.adopt(writer);
            Object missed = current.maybeUnreported();
            if (missed != null) {
                onUnreported.accept(missed);
            }
        }
        current.lose();
    }

    /** The live objects of a state that has been folded. Null if they are not known. */
    @Nullable
    ObjectTable maybeTable(byte[] state, int[] oldNumbers) {
        Shadows current = shadows();
        boolean isCurrent = state.length == length && Arrays.equals(state, 1, base.length, base, 1, base.length);
        return current == null || !isCurrent || !current.hasAll(oldNumbers)
                ? null
                : ObjectTable.of(
                        Arrays.stream(oldNumbers).mapToObj(current::objectAt).toArray());
    }

    private final class Patch implements Draft {
        private final Shadows of;
        private final PatchWriter writer;
        private final byte[] bytes;
        private final long unused;

        Patch(Shadows of, PatchWriter writer, byte[] bytes, long unused) {
            this.of = of;
            this.writer = writer;
            this.bytes = bytes;
            this.unused = unused;
        }

        @Override
        public byte[] state() {
            return bytes;
        }

        @Override
        public void adopt() {
            if (length == base.length && bytes.length > 0) {
                tables.putTable(body, base, null); // the same bytes may come to stand for other objects
            }
            length += bytes.length;
            garbage += unused;
            of.adopt(writer);
        }
    }
}
