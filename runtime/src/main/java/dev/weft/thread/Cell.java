package dev.weft.thread;

import dev.weft.model.Ref;
import dev.weft.model.StateEdit;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A shared object while it is in use, or kept in the heap, on its owner: its body, its monitor and its last save. */
final class Cell extends Monitor {
    /** Fields that a dead thread may have changed without the monitor. */
    record Stain(Cell cell, long fields) {}

    /**
     * What the cell's {@link #maker} is doing. Others wait to enter meanwhile.
     *
     * <pre>
     * NOTHING -> CONSTRUCTING, LOADING, DELETING -> NOTHING
     *            LOADING -> LOAD_CALLING -> NOTHING
     * </pre>
     */
    enum Making {
        NOTHING,
        CONSTRUCTING,
        /** Code that the load runs may call back into the body, and nothing is saved meanwhile. */
        LOADING,
        /** The load has called other objects. The body's fields are filled, but for its collections. */
        LOAD_CALLING,
        DELETING
    }

    final Ref ref;
    final int shard;

    /** The shard's term when the cell was opened. It orders fencing tokens, and names a loan. */
    final int term;

    /** Its monitor's name, or 0 until {@link Strand#nameOf} has worked it out. */
    long name;

    /** Operations in progress, holds and stains. The cell stays on this node while there are any. */
    int users;

    /** The shard has moved on, and saves go through its new primary; see {@link Loans}. */
    boolean borrowed;

    /** The newest writes of a borrowed cell, until the primary has taken them. */
    Loans.@Nullable Request unstamped;

    /** The body is given up, and whoever still uses the cell is dead. */
    boolean discarded;

    /** Code in this object has reached outside it, so nothing unsaved may run in it, and the body may be referred to. */
    boolean exposed;

    boolean mustStay;

    @Nullable
    Object body;

    /** What was last written; null if the object does not exist. */
    @Nullable
    History history;

    /** A frame here may be of a thread that has {@link Strand#inherited} records. */
    boolean hasHeirs;

    /** See {@link Causality}. */
    Deps seen;

    /** The dependencies of the threads that may be running in the object, and so may be writing it. */
    Deps lent = Deps.NONE;

    /** Void versions are being undone, and nobody may enter. */
    boolean repairing;

    Making making = Making.NOTHING;

    /** Null exactly while nothing is being made. */
    @Nullable
    Strand maker;

    /** Its load has called other objects, so the body is worth keeping. */
    boolean costlyToLoad;

    /** Turns the state into bytes or back. There is one at a time. */
    @Nullable
    Strand saver;

    /** The saver's: what its snapshot changes in the last state, if it has found that without writing all of it. */
    @Nullable
    StateEdit edit;

    /** While set, no other thread runs in the object. */
    volatile @Nullable Strand frozenBy;

    /** The threads that the saver has armed in the {@link Barrier}. */
    @Nullable
    List<Thread> stopping;

    /** The save under way has the changes of frames; see {@link Frame#saving}. */
    boolean covering;

    /** Strands to wake when the maker, the saver or the holder is done. */
    private @Nullable List<Strand> sleepers;

    @Nullable
    Frame frames;

    /** A strand that may be running code in the object; the others follow through {@link Strand#nextActive}. */
    @Nullable
    Strand active;

    @Nullable
    Cell heldBelow;

    /** The marks of the frames that the holder and its tasks have left since it took the monitor. */
    long heldTouched;

    /** The hold is being undone, so nothing of it may be saved. */
    boolean holdIsVoid;

    /** Null until the holder, or the constructor, starts a task. */
    @Nullable
    TaskGroup tasks;

    /** Null until a call without the monitor changes the object during this hold. */
    volatile @Nullable SharedHold sharedHold;

    /** Null until a frame is {@link #list listed}. */
    private @Nullable LinkedHashSet<Frame> listed;

    /** How many of its frames are watched, are {@link Frame#unsaved}, and have paused in an update. */
    int watched;

    int unsavedFrames;
    int pausedInUpdates;

    /** What it counts for among the idle cells, or 0 if it is not one of them; see {@link Cells}. */
    int idleBytes;

    @Nullable
    Cell idleBefore;

    @Nullable
    Cell idleAfter;

    Cell(Ref ref, int shard, int term, @Nullable History history) {
        this.ref = ref;
        this.shard = shard;
        this.term = term;
        this.history = history;
        this.seen = history == null ? Deps.NONE : history.recorded();
    }

    byte @Nullable [] state() {
        return history == null ? null : history.state();
    }

    void beginMaking(Strand strand, Making what) {
        maker = strand;
        making = what;
        costlyToLoad = false;
    }

    void loadCallsOut() {
        making = Making.LOAD_CALLING;
        costlyToLoad = true;
        wakeSleepers();
    }

    void endMaking() {
        maker = null;
        making = Making.NOTHING;
        wakeSleepers();
    }

    /** A step that is not yet done. */
    boolean sleep(Strand strand) {
        if (sleepers == null) {
            sleepers = new ArrayList<>();
        }
        sleepers.add(strand);
        return false;
    }

    void wakeSleepers() {
        if (sleepers != null) {
            sleepers.forEach(Strand::wake);
            sleepers = null;
        }
    }

    Frame push(Strand strand) {
        Frame frame = new Frame(strand, this, body);
        frame.group = TaskGroup.joinedIn(this);
        if (frame.group != null) {
            list(frame);
        }
        hasHeirs |= !strand.inherited.isEmpty();
        frame.next = frames;
        if (frames != null) {
            frames.previous = frame;
        }
        frames = frame;
        strand.setFrame(frame);
        return frame;
    }

    void pop(Frame frame) {
        Watches.end(frame);
        setUnsaved(frame, false);
        if (frame.listed && listed != null) {
            frame.listed = false;
            listed.remove(frame);
        }
        if (frame.previous == null) {
            frames = frame.next;
        } else {
            frame.previous.next = frame.next;
        }
        if (frame.next != null) {
            frame.next.previous = frame.previous;
        }
        frame.previous = null;
        frame.next = null;
        frame.strand.setFrame(frame.outer);
    }

    void activate(Strand strand) {
        lent = lent.union(strand.deps);
        strand.nextActive = active;
        if (active != null) {
            active.previousActive = strand;
        }
        active = strand;
    }

    void deactivate(Strand strand) {
        Frame frame = strand.frame;
        if (frame != null
                && frame.cell == this
                && !frame.paused
                && frame.log == null
                && frame.touched() != 0
                && !frame.isInHold()) {
            setUnsaved(frame, true); // it waits in the runtime in mid-call, where the next holder would not see it
        }
        if (strand.previousActive == null) {
            active = strand.nextActive;
        } else {
            strand.previousActive.nextActive = strand.nextActive;
        }
        if (strand.nextActive != null) {
            strand.nextActive.previousActive = strand.previousActive;
        }
        strand.previousActive = null;
        strand.nextActive = null;
        if (active == null) {
            lent = Deps.NONE;
        }
    }

    /** The fields that the strand may have changed and not saved. */
    long touchedBy(Strand strand) {
        long touched = holder == strand ? heldTouched : 0;
        for (Frame frame = strand.frame; frame != null; frame = frame.outer) {
            if (frame.cell == this && frame.body == body) {
                touched |= frame.touched();
            }
        }
        return touched;
    }

    /** Under the lock: the marks of the holder and its tasks. */
    long unreleased() {
        long marks = holder == null ? 0 : touchedBy(holder);
        for (Frame frame : tasks == null ? List.<Frame>of() : unsettled()) {
            marks |= frame.group == tasks ? frame.touched() : 0;
        }
        return marks;
    }

    /** Under the lock. Whoever makes a frame {@link Frame#isUnsettled} lists it. */
    void list(Frame frame) {
        if (!frame.listed) {
            frame.listed = true;
            if (listed == null) {
                listed = new LinkedHashSet<>(2);
            }
            listed.add(frame);
        }
    }

    /**
     * Under the lock: the frames that a save or a new holder must look at. Those are the listed ones, and those that may be
     * running. All others have paused with nothing unsaved, and a hot object has thousands of them.
     */
    List<Frame> unsettled() {
        List<Frame> some = new ArrayList<>();
        for (var each = listed == null ? null : listed.iterator(); each != null && each.hasNext(); ) {
            Frame frame = each.next();
            frame.listed = frame.isUnsettled();
            if (frame.listed) {
                some.add(frame);
            } else {
                each.remove();
            }
        }
        for (Strand strand = active; strand != null; strand = strand.nextActive) {
            if (strand.frame != null && !strand.frame.listed) {
                some.add(strand.frame);
            }
        }
        return some;
    }

    /** Under the lock: a copy of all, for an undoing. */
    List<Frame> frames() {
        List<Frame> all = new ArrayList<>();
        for (Frame frame = frames; frame != null; frame = frame.next) {
            all.add(frame);
        }
        return all;
    }

    boolean hasFrame(Frame frame) {
        return frames == frame || frame.previous != null;
    }

    void setUnsaved(Frame frame, boolean unsaved) {
        if (frame.unsaved != unsaved) {
            frame.unsaved = unsaved;
            if (unsaved) {
                list(frame);
            }
            unsavedFrames += unsaved ? 1 : -1;
        }
    }

    /** Not while the object is under construction or deleted, nor when called back from its own save or load. */
    boolean maySave(Strand strand) {
        Strand busy = saver;
        if (history == null && busy != null && busy != strand) {
            strand.await(
                    () -> saver == null || sleep(strand)); // a constructor's task may be just too late for its save
        }
        return history != null
                && body != null
                && busy != strand
                && making != Making.LOADING
                && making != Making.LOAD_CALLING;
    }

    boolean maySave(Frame frame) {
        return frame.body == body && maySave(frame.strand);
    }

    /** The union of these fields over the frames of living threads, but for one. Takes the lock. */
    long ofLiving(Site site, @Nullable Strand except, ToLongFunction<Frame> fields) {
        long union = 0;
        try (var _ = site.loop.lock()) {
            for (Frame frame = frames; frame != null; frame = frame.next) {
                union |= frame.strand != except && frame.strand.death == null ? fields.applyAsLong(frame) : 0;
            }
        }
        return union;
    }

    /** Everyone who runs in the object, holds its monitor or waits for it. */
    List<Strand> occupants() {
        Set<Strand> occupants = new LinkedHashSet<>(queued(Integer.MAX_VALUE));
        for (Frame frame = frames; frame != null; frame = frame.next) {
            occupants.add(frame.strand);
        }
        occupants.addAll(waiters(Integer.MAX_VALUE));
        for (Strand strand : new Strand[] {holder, maker, saver}) {
            if (strand != null) {
                occupants.add(strand);
            }
        }
        return List.copyOf(occupants);
    }
}
