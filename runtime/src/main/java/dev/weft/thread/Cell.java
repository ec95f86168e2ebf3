package dev.weft.thread;

import dev.weft.model.Ref;
import dev.weft.model.StateEdit;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A shared object while it is in use, or kept in the heap, on its owner: its body, its monitor and its last save. */
final class Cell extends Monitor {
    /**
     * Whether threads may enter.
     *
     * <pre>
     * READY -> REPAIRING -> READY      it has built on a record that is lost, and those versions are undone
     * READY, REPAIRING -> DISCARDED    its state is in doubt, or it was idle and has been dropped from the heap
     * </pre>
     */
    private enum Status {
        READY,
        /** Newcomers wait. */
        REPAIRING,
        /** Whoever still uses it is dead. Newcomers wait until they have gone, and load the object afresh. */
        DISCARDED
    }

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
    @Nullable
    LoanedWrite unstamped;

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

    private Status status = Status.READY;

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

    /** Strands to wake when the maker, the saver or the holder is done. */
    private @Nullable List<Strand> sleepers;

    final FrameSet frames = new FrameSet();

    /** The monitor that the holder took on this member before this one. */
    @Nullable
    Cell heldBelow;

    /** Null until the holder, or the constructor, starts a task. */
    @Nullable
    TaskGroup tasks;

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

    // Its stay on this node

    /** Returns whether it was idle. */
    boolean addUser() {
        return users++ == 0;
    }

    /** Returns whether it has fallen idle. */
    boolean removeUser() {
        return --users <= 0;
    }

    boolean isRepairing() {
        return status == Status.REPAIRING;
    }

    boolean isDiscarded() {
        return status == Status.DISCARDED;
    }

    void beginRepair() {
        if (status == Status.READY) {
            status = Status.REPAIRING;
        }
    }

    void endRepair() {
        if (status == Status.REPAIRING) {
            status = Status.READY;
        }
    }

    void discard() {
        status = Status.DISCARDED;
    }

    /** Its shard moves to another primary while the object is in use here. */
    void borrow() {
        borrowed = true;
    }

    void setUnstamped(@Nullable LoanedWrite newest) {
        unstamped = newest;
    }

    void markExposed() {
        exposed = true;
    }

    void setMustStay(boolean hasUnsavableState) {
        mustStay = hasUnsavableState;
    }

    // Its saved state, and the unsaved records behind it

    void setHistory(@Nullable History written) {
        history = written;
    }

    /** For the saver. */
    void setEdit(@Nullable StateEdit found) {
        edit = found;
    }

    /** The body or the monitor may reflect these records from now on. */
    void see(Deps records) {
        seen = seen.union(records);
    }

    /** What it leaves out must be saved, or undone here. */
    void setSeen(Deps records) {
        seen = records;
    }

    /** A thread that depends on these records may be running here. */
    void lend(Deps records) {
        lent = lent.union(records);
    }

    void setLent(Deps records) {
        lent = records;
    }

    /** Takes the lock. A record may hold what an interrupted thread has written here, so it follows what that thread has inherited. */
    void passInheritedTo(Strand writer) {
        try (var _ = writer.site.loop.lock()) {
            hasHeirs = false;
            for (Frame frame = frames.first; frame != null; frame = frame.next) {
                if (!frame.strand.inherited.isEmpty() && frame.strand.death == null) {
                    writer.dependOn(frame.strand.inherited);
                    hasHeirs = true;
                }
            }
        }
    }

    // Its monitor

    /** Moves the strand to the end of the queue, or of the waiters. */
    void putInLine(Strand strand, Place place) {
        move(strand, place);
        strand.monitors.awaited = this;
    }

    /** The monitor must be free. */
    void beginHold(Strand strand) {
        holder = strand;
        holderNotified = strand.monitors.place == Place.NOTIFIED;
        strand.monitors.add(this);
        strand.leaveLine();
    }

    /** Frees the monitor. Returns the first in the queue, which the caller must make the next holder. */
    @Nullable
    Strand endHold(Strand strand) {
        strand.monitors.remove(this);
        holder = null;
        heldTouched = 0;
        holderNotified = false;
        token = 0;
        holdIsVoid = false;
        if (sharedHold != null) {
            sharedHold = null;
        }
        if (maker == null) {
            TaskGroup.end(this, strand.death == null ? TaskGroup.State.RELEASED : TaskGroup.State.UNDONE);
        }
        wakeSleepers();
        if (holderQueued && strand.monitors.contended > 0) {
            strand.monitors.contended--;
        }
        Strand next = firstQueued();
        holderQueued = queueLength() > 1;
        if (next != null && holderQueued) {
            next.monitors.contended++;
        }
        return next;
    }

    /** Moves a dead strand's hold, with its unsaved writes, to the thread that will undo them. */
    void transferHold(Strand from, Strand to) {
        from.monitors.remove(this);
        to.monitors.add(this);
        holder = to;
        holdIsVoid = true;
    }

    // Its body

    void setBody(@Nullable Object made) {
        body = made;
    }

    /** The object has been deleted, or could not be made. Its body and the hold's changes no longer count. */
    void dropBody() {
        body = null;
        heldTouched = 0;
        mustStay = false;
        TaskGroup.end(this, TaskGroup.State.RELEASED);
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

    // The threads in it

    /** A step that is not yet done: the strand is woken when the maker, the saver or the holder is. */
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
            frames.list(frame);
        }
        hasHeirs |= !strand.inherited.isEmpty();
        frames.add(frame);
        strand.setFrame(frame);
        return frame;
    }

    void pop(Frame frame) {
        frame.unwatch();
        frames.remove(frame);
        frame.strand.setFrame(frame.outer);
    }

    /** The strand may run code in this object from now on. */
    void activate(Strand strand) {
        lend(strand.deps);
        frames.activate(strand);
    }

    void deactivate(Strand strand) {
        Frame frame = strand.frame;
        if (frame != null
                && frame.cell == this
                && !frame.paused
                && frame.log == null
                && frame.touched() != 0
                && !frame.isInHold()) {
            frames.setUnsaved(
                    frame, true); // it waits in the runtime in mid-call, where the next holder would not see it
        }
        frames.deactivate(strand);
        if (!frames.hasActive()) {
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
        for (Frame frame : tasks == null ? List.<Frame>of() : frames.unsettled()) {
            marks |= frame.group == tasks ? frame.touched() : 0;
        }
        return marks;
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

    /** Everyone who runs in the object, holds its monitor or waits for it. */
    List<Strand> occupants() {
        Set<Strand> occupants = new LinkedHashSet<>(queued(Integer.MAX_VALUE));
        for (Frame frame = frames.first; frame != null; frame = frame.next) {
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
