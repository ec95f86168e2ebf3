package dev.weft.thread;

import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One call's stay in one shared object. */
public final class Frame {

    /** The thread, while this is its innermost frame on this member; otherwise null. Woven code reads it. */
    public @Nullable Thread running;

    /** The fields assigned since the last save. Bit i is field i; fields past 62 share bit 63. Woven code sets it. */
    public long written;

    /** The fields whose mutable contents were reached, and so may have changed, since the last save. */
    public long reached;

    /** The fields that hold an array of primitives which was stored into, and to which no local variable leads. */
    public long filled;

    /** The fields whose contents were only looked at. They need no saving, but a local variable may lead into them. */
    public long glanced;

    private final Ref ref;
    final Strand strand;
    final Cell cell;
    final @Nullable Frame outer;

    /** Fields reached before the last save. A local variable may still lead into them. */
    long aliased;

    /** What the call has reached outside its object. Only the application's side looks into it. */
    public @Nullable Object reach;

    /** The call has given a task to another thread. */
    private boolean lent;

    /** It has saved all that it has changed, or left that to the next holder, and waits for another object or thread. */
    boolean paused;

    /** It has left a save to the next holder, and made none of its own since. */
    boolean leftSave;

    /** While the call releases a private lock: tells whether that lock is a part of the state. */
    public @Nullable BooleanSupplier releasesOwnLock;

    private boolean doubted;

    private volatile boolean takenBack;

    /** The call has waited for all that it and its object had seen. */
    boolean exposed;

    /** Null unless the call has run beside another thread's unreleased writes. */
    @Nullable
    Overlap overlap;

    /** It runs a lambda or inner object of the body for another thread, and is no call. */
    boolean visiting;

    /** How many other objects its thread is the saver of, in operations that it has asked for; see {@link Snapshots}. */
    int savesElsewhere;

    /** The cell's other frames. */
    @Nullable
    Frame previous;

    @Nullable
    Frame next;

    @Nullable
    Object body;

    /** A frame that belongs to no runtime. */
    @SuppressWarnings("NullAway") // only woven code sees it, which does not use what is missing
    public Frame(Ref ref) {
        this.ref = ref;
        strand = null;
        cell = null;
        outer = null;
    }

    Frame(Strand strand, Cell cell, @Nullable Object body) {
        this.ref = cell.ref;
        this.strand = strand;
        this.cell = cell;
        this.outer = strand.frame;
        this.body = body;
    }

    public Ref ref() {
        return ref;
    }

    /** What {@link Application#note} gave for this frame, if that still counts. */
    public @Nullable Object note() {
        return overlap == null ? null : overlap.before;
    }

    public boolean isVisiting() {
        return visiting;
    }

    public boolean isDead() {
        return strand != null && strand.death != null;
    }

    /** Null in a frame that belongs to no runtime. */
    public @Nullable ThreadId thread() {
        return strand == null ? null : strand.id;
    }

    /** False until the constructor of the shared class's first superclass has returned. */
    public boolean hasBody() {
        return body != null;
    }

    public Object body() {
        return Objects.requireNonNull(body);
    }

    /** Names the body that is being constructed, so that calls back into it find it. */
    public void bind(Object constructed) {
        body = constructed;
        if (cell != null) {
            cell.body = constructed;
        }
    }

    /** The call gives a task to another thread. Returns the fields that the task may lead into, as far as is known. */
    public long lend() {
        lent = true;
        alias(marked());
        return marked();
    }

    /**
     * Any field may have changed. The return saves them all, unless another thread has unreleased writes: those may be
     * in a part that an unmarked field also leads to.
     */
    public void doubt() {
        doubted = true;
    }

    /** Whether it is too late for the call's own last save to cover what its tasks write. For any thread. */
    public boolean hasTakenBack() {
        return takenBack;
    }

    /** Has the return save these fields, but for those in which another thread has unreleased writes. */
    public void alias(long fields) {
        aliased |= fields;
    }

    /** Before the call's last save. */
    void takeBack() {
        if (lent) {
            doubt();
            takenBack = true;
        }
    }

    /** The fields that the call may have changed. */
    public long touched() {
        return doubted ? Saves.ALL : marked();
    }

    /** Whether the call may have had a mutable part in hand. Counters and arrays of primitives give it none. */
    public boolean hasHeldParts() {
        return doubted || (reached | aliased) != 0;
    }

    long marked() {
        return written | changed() | aliased;
    }

    /** The fields whose contents may have changed since the last save. */
    long changed() {
        return reached | filled;
    }

    void markSaved() {
        aliased |= reached;
        written = 0;
        reached = 0;
        filled = 0;
        leftSave = false;
    }
}
