package dev.weft.values.tracking;

import dev.weft.RefusedError;
import dev.weft.loop.SpinLock;
import dev.weft.model.StateEdit;
import dev.weft.values.format.ValueException;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.graph.ObjectTables;
import dev.weft.wire.Out;
import dev.weft.wire.Scratch;
import java.util.Arrays;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes the write barrier's reports for one large body, and saves it at a cost that follows them. Whoever asks for an
 * {@link #edit} answers for every change since the last one having been reported.
 *
 * <p>It has a {@link StateIndex} or it has none. An edit that is asked for without one makes one; anything that the index
 * cannot follow drops it. Making one costs a whole save, so that is tried less often each time that it has not paid.
 */
public final class ChangeTracker {
    /** Below this size, looking at the whole state costs less than a tracked body's reports do. */
    public static final int LEAST_BYTES = 256 << 10;

    /** The store finds a shorter patch than this by comparing. */
    private static final int MOST_PATCH_BYTES = 64 << 10;

    private static final int LONGEST_REST = 256;

    /** How many edits make up for the making of an index. */
    private static final int EDITS_THAT_PAY = 4;

    /** Hears which objects enter and leave the state in an edit, with what lies inside the JDK's collections among them. */
    public interface Listener {
        /** Comes before the object is read. Returns false if nothing inside it is of interest. */
        boolean reading(Object part, long fields);

        /** Comes before all of the state is read. Returns what to run if that succeeds. */
        Runnable readingAll();

        /** The state has been saved without it. */
        void dropped(Object part);
    }

    /** Guards the fields and the index's marks. */
    private final SpinLock lock = new SpinLock();

    /** Null while an edit is being made from it. */
    private @Nullable StateIndex index;

    /** The bytes that the index describes. Null from an edit's making until it is applied. */
    private byte @Nullable [] state;

    /** The thread that is making an edit, unless another has reported something meanwhile. */
    private @Nullable Thread editor;

    private boolean isEditing;
    private int edits;
    private int rest;
    private int lastRest;

    /** Under the lock. An edit that another thread's report has passed by cannot be built on. */
    private @Nullable StateIndex reportTo() {
        editor = editor == Thread.currentThread() ? editor : null;
        return index;
    }

    /** Before or after a change to the object. False if that is known not to be in the state. */
    public boolean changed(Object target) {
        try (var _ = lock.lock()) {
            StateIndex known = reportTo();
            return known == null || known.changed(target);
        }
    }

    /** For a change to a map or a set under this key alone. False, and nothing is noted, unless it can follow that. */
    public boolean changed(Object table, @Nullable Object key) {
        if (!HashBuckets.hasFixedHash(key)) {
            return false;
        }
        int hash = Objects.hashCode(key);
        try (var _ = lock.lock()) {
            StateIndex known = reportTo();
            return known == null || known.changedKey(table, hash);
        }
    }

    /** Anything may have changed. */
    public void lose() {
        try (var _ = lock.lock()) {
            if (reportTo() != null) {
                failed();
            }
        }
    }

    /** Under the lock. */
    private void failed() {
        index = null;
        state = null;
        lastRest = edits >= EDITS_THAT_PAY ? 0 : Math.min(2 * lastRest + 1, LONGEST_REST);
        rest = lastRest / 2;
        edits = 0;
    }

    /**
     * For the saver. Null if the body must be saved in the ordinary way, which also says what is wrong with it. If there is
     * no index to go by, the listener hears nothing but {@link Listener#readingAll}.
     */
    @Nullable
    StateEdit edit(
            Object body,
            byte[] last,
            @Nullable Listener listener,
            Function<Out, StateIndex> newIndex,
            Scratch scratch,
            ObjectTables tables) {
        StateIndex known;
        try (var _ = lock.lock()) {
            if (index != null && !Arrays.equals(state, last)) {
                failed();
            }
            known = index;
            index = null;
            state = null;
            editor = Thread.currentThread();
            isEditing = known != null || rest-- <= 0;
            if (!isEditing) {
                return null;
            }
        }
        tables.putTable(body, last, null);
        Out out = scratch.take();
        Edit edit = null;
        try {
            if (known != null) {
                edit = new Edit(tables, body, known, known.revise(last, out, listener));
            } else {
                Runnable done = listener == null ? () -> {} : listener.readingAll();
                edit = new Edit(tables, body, newIndex.apply(out), Splice.between(last, out));
                done.run();
            }
        } catch (StaleIndexException | ValueException | RefusedError | ConcurrentModificationException e) {
            return null;
        } finally {
            scratch.giveBack(out);
            finish(edit, known != null);
        }
        return edit;
    }

    private void finish(@Nullable Edit edit, boolean wasRevised) {
        try (var _ = lock.lock()) {
            if (edit == null || editor == null) {
                failed();
            } else {
                index = edit.made;
                edits += wasRevised ? 1 : 0;
            }
            editor = null;
            isEditing = false;
        }
    }

    private final class Edit implements StateEdit, ObjectTable {
        private final ObjectTables tables;
        private final Object body;
        private final StateIndex made;
        private final Splice splice;
        private @Nullable List<Object> objects;

        Edit(ObjectTables tables, Object body, StateIndex made, Splice splice) {
            this.tables = tables;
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
            try (var _ = lock.lock()) {
                state = index == made ? next : null;
            }
            made.saved();
            tables.putTable(body, next, this);
            return next;
        }

        /** One who asks during the next edit is not the saver, and wants only a hint. */
        @Override
        public List<Object> objects() {
            try (var _ = lock.lock()) {
                objects = objects != null || isEditing ? objects : made.objects();
                return objects != null ? objects : List.of(body);
            }
        }
    }
}
