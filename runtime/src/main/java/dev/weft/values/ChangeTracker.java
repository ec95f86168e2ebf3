package dev.weft.values;

import dev.weft.RefusedError;
import dev.weft.model.StateEdit;
import dev.weft.wire.Out;
import dev.weft.wire.Scratch;
import java.util.Arrays;
import java.util.ConcurrentModificationException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes the write barrier's reports for one large body, and saves it at a cost that follows them. Whoever asks for an
 * {@link #edit} answers for every change since the last one having been reported.
 *
 * <p>It has an {@link Outline} or it has none. An edit that is asked for without one makes one; anything that the outline
 * cannot follow drops it. Making one costs a whole save, so that is tried less often each time that it has not paid.
 */
public final class ChangeTracker {
    /** Below this size, looking at the whole state costs less than a tracked body's reports do. */
    public static final int LEAST_BYTES = 256 << 10;

    /** The store finds a shorter patch than this by comparing. */
    private static final int MOST_PATCH_BYTES = 64 << 10;

    private static final int LONGEST_REST = 256;

    /** How many edits make up for the making of an outline. */
    private static final int EDITS_THAT_PAY = 4;

    private @Nullable Outline outline;

    /** The bytes that the outline describes. Null from an edit's making until it is applied. */
    private byte @Nullable [] state;

    private int edits;
    private int rest;
    private int lastRest;

    /** Before or after a change to the object. False if that is known not to be in the state. */
    public synchronized boolean changed(Object target) {
        return outline == null || outline.changed(target);
    }

    /** For a change to a map or a set under this key alone. False, and nothing is noted, unless it can follow that. */
    public synchronized boolean changed(Object table, @Nullable Object key) {
        return outline == null || outline.changed(table, key);
    }

    /** Anything may have changed. */
    public synchronized void lose() {
        if (outline != null) {
            outline = null;
            state = null;
            failed();
        }
    }

    private void failed() {
        lastRest = edits >= EDITS_THAT_PAY ? 0 : Math.min(2 * lastRest + 1, LONGEST_REST);
        rest = lastRest / 2;
        edits = 0;
    }

    /** Null if the body must be saved in the ordinary way, which also says what is wrong with it. */
    synchronized @Nullable StateEdit edit(Kinds kinds, Scratch scratch, Object body, byte[] last) {
        if (!Arrays.equals(state, last)) {
            lose();
        }
        Outline known = outline;
        if (known == null && rest-- > 0) {
            return null;
        }
        state = null;
        outline = null;
        kinds.references.enrol(body, last, null);
        Out out = scratch.take();
        try {
            Outline next = known != null ? known : new Outline(kinds, body, out);
            Splice splice = known != null ? known.revise(last, out) : Splice.between(last, out);
            edits += known != null ? 1 : 0;
            outline = next;
            return new Edit(kinds, body, next, splice);
        } catch (Outline.Outdated | Unfit | RefusedError | ConcurrentModificationException e) {
            failed();
            return null;
        } finally {
            scratch.giveBack(out);
        }
    }

    private final class Edit implements StateEdit, Roster {
        private final Kinds kinds;
        private final Object body;
        private final Outline made;
        private final Splice splice;
        private @Nullable List<Object> objects;

        Edit(Kinds kinds, Object body, Outline made, Splice splice) {
            this.kinds = kinds;
            this.body = body;
            this.made = made;
            this.splice = splice;
        }

        @Override
        public boolean isEmpty() {
            return splice.isEmpty();
        }

        @Override
        public byte @Nullable [] patch(byte[] trailer) {
            return splice.newBytes() > MOST_PATCH_BYTES ? null : splice.patch(trailer);
        }

        @Override
        public byte[] apply(boolean inPlace) {
            byte[] next = splice.apply(inPlace);
            synchronized (ChangeTracker.this) {
                state = outline == made ? next : null;
            }
            kinds.references.enrol(body, next, this);
            return next;
        }

        @Override
        public List<Object> objects() {
            synchronized (ChangeTracker.this) {
                objects = objects != null ? objects : made.objects();
                return objects;
            }
        }
    }
}
