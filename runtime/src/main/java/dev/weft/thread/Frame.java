package dev.weft.thread;

import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One call's stay in one shared object. */
public final class Frame {
    private static final int MOST_ALIASES = 100_000;

    /** The thread, while this is its innermost frame on this member; otherwise null. Woven code reads it. */
    public @Nullable Thread running;

    /** The fields assigned since the last save. Bit i is field i; fields past 62 share bit 63. Woven code sets it. */
    public long written;

    /** The fields whose mutable contents were reached, and so may have changed, since the last save. */
    public long reached;

    /** All fields, if a transient one was reached since the last save. It may lead anywhere, but seldom does. */
    public long viaTransient;

    /** The fields that hold an array of primitives which was stored into, and to which no local variable leads. */
    public long filled;

    /** The fields whose contents were only looked at. They need no saving, but a local variable may lead into them. */
    public long glanced;

    /** The fields whose parts its code has stored into or passed on without the monitor. That outlasts any save. */
    public long handled;

    private final Ref ref;
    final Strand strand;
    final Cell cell;
    final @Nullable Frame outer;

    /** Fields reached before the last save. A local variable may still lead into them. */
    long aliased;

    /** The aliased fields of which the call may have used any part without the monitor, and not only {@link #aliases}. */
    public long unguarded;

    /** By identity: what it has picked up without the monitor after a save, and may lead into the state. */
    @Nullable
    Set<Object> aliases;

    /** The call has given a task to another thread. */
    private boolean lent;

    /** It waits for another object or thread, and has no unsaved change but those that it is {@link #unsure} of. */
    boolean paused;

    /** It has paused for a call of the JDK's that may block, and has not been seen to come back. */
    boolean blocking;

    private boolean doubted;

    private volatile boolean takenBack;

    /** The call has waited for all that it and its object had seen. */
    public boolean exposed;

    /** Null unless the call has run beside another thread's unreleased writes, or has put off a save. */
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

    /** Code outside the call may have changed these fields by way of that value, and the call answers for it. */
    public void changedThrough(@Nullable Object value, long fields) {
        alias(fields);
        handle(fields);
        pickUp(value, fields);
    }

    /** The call's code is about to change a part of these fields, or may be. */
    public void handle(long fields) {
        if (lacksMonitor()) {
            handled |= fields;
        }
    }

    /** The call's code picks up a value that may lead into these fields. */
    public void pickUp(@Nullable Object value, long fields) {
        if (((aliased | viaTransient) & ~unguarded & fields) != 0 && lacksMonitor()) {
            keep(value);
        }
    }

    private boolean lacksMonitor() {
        return cell != null && cell.holder != strand;
    }

    private void keep(@Nullable Object value) {
        aliases = aliases != null ? aliases : Collections.newSetFromMap(new IdentityHashMap<>(2));
        if (value != null && aliases.add(value) && aliases.size() > MOST_ALIASES) {
            aliases = null;
            unguarded = Saves.ALL;
        }
    }

    Overlap overlap() {
        if (overlap == null) {
            overlap = new Overlap();
        }
        return overlap;
    }

    long unsure() {
        return overlap == null ? 0 : overlap.unsure(cell);
    }

    long unsureAndOwn() {
        return overlap == null ? 0 : overlap.own(cell);
    }

    /** The fields that the monitor's holder may have changed, and that this frame must not save. */
    long unreleased() {
        if (cell.holder == null || cell.holder == strand) {
            return 0;
        }
        try (var _ = strand.site.loop.lock()) {
            return cell.holder == null || cell.holder == strand ? 0 : cell.touchedBy(cell.holder);
        }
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
        return doubted || (reached | viaTransient | aliased) != 0;
    }

    long marked() {
        return written | changed() | aliased;
    }

    /** The fields whose contents may have changed since the last save. */
    long changed() {
        return used() | viaTransient;
    }

    /** Those of them that the code has named. */
    long used() {
        return reached | filled;
    }

    void markSaved() {
        unguarded |= lacksMonitor() ? reached : 0;
        aliased |= reached | viaTransient;
        viaTransient = 0;
        written = 0;
        reached = 0;
        filled = 0;
    }

    /** The frame pauses with its changes unsaved. */
    void leaveSave() {
        overlap().setUnsure(cell, marked(), used());
    }
}
