package dev.weft.thread.state;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.Retention;
import dev.weft.thread.change.History;
import dev.weft.thread.change.LaterChanges;
import dev.weft.thread.jvm.WriteBarrier;
import dev.weft.thread.message.Deps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A shared object while it is in its owner's heap: its <em>body</em>, which is the application's instance; its monitor;
 * the frames that run in it; and its last saved state. An object has at most one live instance of this class in the
 * cluster.
 *
 * <p>{@link Status} says whether threads may enter, and {@link Making} whether there is a body to enter. Guarded by the
 * loop lock, unless a field says otherwise.
 */
public final class ResidentObject extends Monitor {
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
     * What the object's {@link #maker} is doing. Others wait to enter meanwhile. The rules are in {@code
     * docs/internals/lifecycle.md}.
     *
     * <pre>
     * NOTHING -> CONSTRUCTING, LOADING, DELETING -> NOTHING
     *            CONSTRUCTING, LOADING -> FINISHING -> NOTHING
     * </pre>
     */
    public enum Making {
        NOTHING,
        /** Nothing of the body is saved. */
        CONSTRUCTING,
        /** Its state is being read. Code that this runs may call back into the body, and nothing is saved meanwhile. */
        LOADING,
        /** The body is saved like any other, while its hook or the rest of its constructor runs. */
        FINISHING,
        DELETING
    }

    public final Ref ref;
    public final int shard;

    /** The shard's term when the object was opened. It orders fencing tokens, and names a loan. */
    public final int term;

    /** Its monitor's name, or 0 until {@link ThreadSegment#monitorName} has worked it out. */
    long monitorName;

    /**
     * Operations in progress, holds, and changes that await undoing. The object stays on this node while there are any.
     */
    int users;

    /** The shard has moved on, and saves go through its new primary; see {@code Loans}. */
    boolean borrowed;

    /** The newest writes of a borrowed object, until the primary has taken them. */
    @Nullable
    LoanedWrite unstamped;

    /**
     * Code in this object has reached outside it, so nothing unsaved may run in it, and the body may be referred to.
     */
    boolean exposed;

    Retention retention = Retention.NOT_AT_ALL;

    /** Null until it has been loaded or constructed, and once the object is deleted. */
    @Nullable
    Object body;

    /** What was last written; null if the object does not exist. */
    @Nullable
    History history;

    /** The unsaved records that the body or the monitor may reflect. */
    Deps deps;

    /** The dependencies of the threads that may be running in the object, and so may be writing it. */
    Deps runningDeps = Deps.NONE;

    private Status status = Status.READY;

    /** What the save threw whose undoing has discarded it, if that is how it went. */
    private @Nullable Throwable refusal;

    /** The threads that may hold a private lock in it between their calls, with the fields that it may be in. */
    private Map<ThreadSegment, Long> pinners = Map.of();

    /** Dead threads that may hold a private lock or monitor which an undoing has replaced with a free one. */
    private volatile List<ThreadSegment> holdersOfOldLocks = List.of();

    Making making = Making.NOTHING;

    /** Null exactly while nothing is being made. */
    @Nullable
    ThreadSegment maker;

    /** Whether the maker has had another thread let in. */
    private boolean hasLetIn;

    /** Null until the maker starts a task that may hold parts of the body. Such a task may enter at once. */
    @Nullable
    TaskGroup helpers;

    /** Null until the maker starts any other task. Such a task enters only once the maker may be waiting for it. */
    @Nullable
    TaskGroup makersTasks;

    /** The threads that wait for a body to enter, longest first; null for none. */
    private @Nullable Set<ThreadSegment> bodyWaiters;

    /**
     * The holder has deleted the object, and not released it since. So {@link #history} is what an undoing brings back, any
     * body is a new one, and the hold counts as having changed every field.
     */
    private boolean deletedInHold;

    /** Its load has called other objects, so the body is worth keeping. */
    boolean costlyToLoad;

    /** Turns the state into bytes or back. There is one at a time. */
    @Nullable
    ThreadSegment saver;

    /** Whether the saver's thread was inside a load when it began. */
    boolean saverWasLoading;

    /** While set, no other thread runs in the object. */
    volatile @Nullable ThreadSegment frozenBy;

    /** While set, a thread that is in a static initialiser runs on. The saver has not begun to look. */
    volatile boolean sparesInitialisers;

    /** Whether code in the object has left a private lock. Entering a plain object's method is not reported. */
    volatile boolean usesPrivateLocks;

    /** The threads that the saver has armed in the {@link WriteBarrier}. */
    @Nullable
    List<Thread> stopping;

    /** Segments to wake when the maker, the saver or the holder is done. */
    private @Nullable List<ThreadSegment> sleepers;

    /** Null unless a call that has failed, or may have, is in the object. It may be read without the lock. */
    volatile @Nullable LaterChanges laterChanges;

    /** The thread whose refusal has discarded the object. It lives on, and is refused again until it has left. */
    private @Nullable ThreadSegment refused;

    /** How many threads have died in {@code wait}, and may yet take the monitor back for their handlers. */
    private int deadWaiters;

    public final FrameSet frames = new FrameSet();

    /** The monitor that the holder took on this member before this one. */
    @Nullable
    ResidentObject heldBelow;

    /** Null until the holder starts a task. */
    @Nullable
    TaskGroup tasks;

    /** What it counts for among the idle objects, if it is above 0; see {@link IdleObjects}. */
    int idleBytes;

    @Nullable
    IdleObjects idleIn;

    @Nullable
    ResidentObject idleBefore;

    @Nullable
    ResidentObject idleAfter;

    public ResidentObject(Ref ref, int shard, int term, @Nullable History history) {
        this.ref = ref;
        this.shard = shard;
        this.term = term;
        this.history = history;
        this.deps = history == null ? Deps.NONE : history.recorded();
    }

    public byte @Nullable [] state() {
        return history == null ? null : history.state();
    }

    // Its stay on this node

    /** Returns whether it was idle. */
    public boolean addUser() {
        return users++ == 0;
    }

    /** Returns whether it has fallen idle. */
    public boolean removeUser() {
        return --users <= 0;
    }

    public boolean isRepairing() {
        return status == Status.REPAIRING;
    }

    public boolean isDiscarded() {
        return status == Status.DISCARDED;
    }

    public void beginRepair() {
        if (status == Status.READY) {
            status = Status.REPAIRING;
        }
    }

    public void endRepair() {
        if (status == Status.REPAIRING) {
            status = Status.READY;
        }
    }

    public void discard() {
        status = Status.DISCARDED;
    }

    /** The saver's undoing has left the body in doubt. The saver has an error of its own to throw. */
    public void discardBy(ThreadSegment saver) {
        discard();
        refused = saver;
    }

    public boolean wasDiscardedBy(ThreadSegment segment) {
        return refused == segment;
    }

    /** For the segment's own thread, before a save or a call. Nothing may come of what it does in a discarded body. */
    public void refuseAgain(ThreadSegment segment) {
        if (refused == segment) {
            throw new RefusedError(refusal == null ? whyDiscarded() : String.valueOf(refusal.getMessage()));
        }
    }

    /** Whether all that is left of a discarded object is stuck threads that have none of its locks. */
    public boolean mayBeLeftBehind(long nowNanos) {
        boolean hasLocks = holder != null || hasWaiters() || deadWaiters > 0 || !pinners.isEmpty();
        if (hasLocks || maker != null || saver != null || unstamped != null) {
            return false;
        }
        for (Frame frame = frames.first; frame != null; frame = frame.next) {
            Death death = frame.segment.death;
            if (death == null
                    || nowNanos - death.atNanos <= Limits.STUCK_NANOS
                    || FrameLocks.mayHoldPrivateLock(frame)) {
                return false;
            }
        }
        return true;
    }

    /** A save has thrown this, and its writes have been undone. */
    public void noteRefusal(Throwable thrown) {
        refusal = isDiscarded() ? thrown : null;
    }

    /** For the error of a thread that finds it discarded. */
    public String whyDiscarded() {
        return refusal == null
                ? "the service of " + ref + " was broken off as it entered"
                : "it was inside " + ref + ", which is loaded afresh after a refusal: " + refusal.getMessage();
    }

    /** Its shard moves to another primary while the object is in use here. */
    public void borrow() {
        borrowed = true;
    }

    public void setUnstamped(@Nullable LoanedWrite newest) {
        unstamped = newest;
    }

    public void markExposed() {
        exposed = true;
    }

    public void setRetention(Retention retention) {
        this.retention = retention;
    }

    // Its saved state, and the unsaved records behind it

    public void setHistory(@Nullable History written) {
        history = written;
    }

    /** The body or the monitor may reflect these records from now on. */
    public void dependOn(Deps records) {
        deps = deps.union(records);
    }

    /** What it leaves out must be saved, or undone here. */
    public void setDeps(Deps records) {
        deps = records;
    }

    /** A thread that depends on these records may be running here. */
    public void addRunningDeps(Deps records) {
        runningDeps = runningDeps.union(records);
    }

    public void setRunningDeps(Deps records) {
        runningDeps = records;
    }

    // Its monitor

    /** Moves the segment to the end of the queue, or of the waiters. */
    public void putInLine(ThreadSegment segment, Place place) {
        move(segment, place);
        segment.monitors.awaited = this;
    }

    /** The monitor must be free. */
    public void beginHold(ThreadSegment segment) {
        holder = segment;
        holderNotified = segment.monitors.place == Place.NOTIFIED;
        segment.monitors.add(this);
        segment.leaveLine();
    }

    /** Frees the monitor. Returns the first in the queue, which the caller must make the next holder. */
    public @Nullable ThreadSegment endHold(ThreadSegment segment) {
        segment.monitors.remove(this);
        holder = null;
        heldTouched = 0;
        holderNotified = false;
        token = 0;
        holdIsVoid = false;
        if (sharedHold != null) {
            sharedHold = null; // it is volatile, and the test spares nearly every release a fence
        }
        TaskGroup.end(this, segment.death == null ? TaskGroup.State.RELEASED : TaskGroup.State.UNDONE);
        wakeSleepers();
        if (holderQueued && segment.monitors.contended > 0) {
            segment.monitors.contended--;
        }
        ThreadSegment next = firstQueued();
        holderQueued = queueLength() > 1;
        if (next != null && holderQueued) {
            next.monitors.contended++;
        }
        return next;
    }

    /** Moves a dead segment's hold, with its unsaved writes, to the thread that will undo them. */
    public void transferHold(ThreadSegment from, ThreadSegment to) {
        from.monitors.remove(this);
        to.monitors.add(this);
        holder = to;
        holdIsVoid = true;
    }

    public void countDeadWaiters(int change) {
        deadWaiters += change;
    }

    // Its body

    public void setBody(@Nullable Object made) {
        body = made;
    }

    /** The object has been deleted, or could not be made. Its body and the changes in that no longer count. */
    public void dropBody() {
        body = null;
        heldTouched = deletedInHold ? Frame.ALL_FIELDS : 0;
        sharedHold = null;
        retention = Retention.NOT_AT_ALL;
    }

    /** Comes before {@link #dropBody}. */
    public void deleteInHold() {
        deletedInHold = history != null;
    }

    /** The hold that deleted the object is saved, or is being undone. */
    public void settleDeletion() {
        deletedInHold = false;
    }

    /** As its holder sees it. */
    public boolean exists() {
        return history != null && !(deletedInHold && (body == null || making == Making.CONSTRUCTING));
    }

    public void beginMaking(ThreadSegment segment, Making what) {
        maker = segment;
        making = what;
        costlyToLoad = false;
        hasLetIn = false;
    }

    public void markCostlyToLoad() {
        costlyToLoad = true;
    }

    public void markLetIn() {
        hasLetIn = true;
    }

    public void beginFinishing() {
        making = Making.FINISHING;
    }

    public void endMaking() {
        if (helpers != null) {
            helpers.become(body == null ? TaskGroup.State.UNDONE : TaskGroup.State.RELEASED);
            helpers = null;
        }
        if (makersTasks != null) {
            makersTasks.become(TaskGroup.State.RELEASED);
            makersTasks = null;
        }
        maker = null;
        making = Making.NOTHING;
        wakeSleepers();
    }

    /** Whom a thread waits for that has no body to enter: the maker, or else the holder, who is to become that. */
    public @Nullable ThreadSegment awaitedForBody() {
        return maker != null || body != null ? maker : holder;
    }

    public void beginBodyWait(ThreadSegment segment) {
        bodyWaiters = bodyWaiters == null ? new LinkedHashSet<>() : bodyWaiters;
        bodyWaiters.add(segment);
        segment.monitors.awaitedBody = this;
    }

    public void endBodyWait(ThreadSegment segment) {
        segment.monitors.awaitedBody = null;
        if (bodyWaiters != null && bodyWaiters.remove(segment) && bodyWaiters.isEmpty()) {
            bodyWaiters = null;
        }
    }

    // The threads in it

    /** A step that is not yet done: the segment is woken when the maker, the saver or the holder is. */
    public boolean sleep(ThreadSegment segment) {
        if (sleepers == null) {
            sleepers = new ArrayList<>();
        }
        sleepers.add(segment);
        return false;
    }

    public void wakeSleepers() {
        if (sleepers != null) {
            sleepers.forEach(ThreadSegment::wake);
            sleepers = null;
        }
    }

    public Frame push(ThreadSegment segment) {
        Frame frame = new Frame(segment, this, body);
        FrameTasks.begin(frame);
        frames.add(frame);
        segment.setFrame(frame);
        return frame;
    }

    public void pop(Frame frame) {
        FrameSaves.unwatch(frame);
        FrameFailure.noteChanges(frame);
        frames.remove(frame);
        frame.segment.setFrame(frame.outer);
    }

    /** The segment may run code in this object from now on. */
    void activate(ThreadSegment segment) {
        addRunningDeps(segment.deps);
        frames.activate(segment);
    }

    void deactivate(ThreadSegment segment) {
        Frame frame = segment.frame;
        if (frame != null
                && frame.resident == this
                && !frame.isPaused()
                && frame.saves().log() == null
                && frame.touched() != 0
                && !frame.isInHold()) {
            FrameSaves.setUnsaved(
                    frame, true); // it waits in the runtime in mid-call, where the next holder would not see it
        }
        frames.deactivate(segment);
        if (!frames.hasActive()) {
            runningDeps = Deps.NONE;
        }
    }

    /** The fields that the segment may have changed and not saved. */
    public long touchedBy(ThreadSegment segment) {
        long touched = holder == segment ? heldTouched : 0;
        for (Frame frame = segment.frame; frame != null; frame = frame.outer) {
            if (frame.resident == this && frame.body == body) {
                touched |= frame.touched();
            }
        }
        return touched;
    }

    /** Under the lock: the marks of the holder and its streams. */
    public long unreleased() {
        long marks = holder == null ? 0 : touchedBy(holder);
        for (Frame frame : tasks == null ? List.<Frame>of() : frames.unsettled()) {
            marks |= frame.tasks().group() == tasks ? frame.touched() : 0;
        }
        return marks;
    }

    /** Not while the object is under construction or deleted, nor when called back from its own save or load. */
    public boolean maySave(ThreadSegment segment) {
        ThreadSegment busy = saver;
        if (history == null && busy != null && busy != segment) {
            segment.await(
                    () -> saver == null || sleep(segment)); // a constructor's task may be just too late for its save
        }
        return history != null
                && body != null
                && busy != segment
                && making != Making.CONSTRUCTING
                && making != Making.LOADING;
    }

    public boolean maySave(Frame frame) {
        return frame.body == body && maySave(frame.segment);
    }

    /** Everyone who runs in the object, holds its monitor or waits for it. */
    public List<ThreadSegment> occupants() {
        Set<ThreadSegment> occupants = new LinkedHashSet<>(queued(Integer.MAX_VALUE));
        for (Frame frame = frames.first; frame != null; frame = frame.next) {
            occupants.add(frame.segment);
        }
        occupants.addAll(waiters(Integer.MAX_VALUE));
        occupants.addAll(pinners.keySet());
        for (ThreadSegment segment : new ThreadSegment[] {holder, maker, saver}) {
            if (segment != null) {
                occupants.add(segment);
            }
        }
        return List.copyOf(occupants);
    }

    public void addPinner(ThreadSegment segment, long fields) {
        if (pinners.isEmpty()) {
            pinners = new LinkedHashMap<>(2);
        }
        pinners.merge(segment, fields, (some, more) -> some | more);
    }

    public void removePinner(ThreadSegment segment) {
        pinners.remove(segment);
    }

    /** Whether another thread than that one may hold a private lock in one of those fields between its calls. */
    public boolean isPinnedBeside(ThreadSegment segment, long fields) {
        return pinners.entrySet().stream().anyMatch(pin -> pin.getKey() != segment && (pin.getValue() & fields) != 0);
    }

    /** It also forgets those that have stopped. */
    public void addHoldersOfOldLocks(List<ThreadSegment> segments) {
        List<ThreadSegment> all = new ArrayList<>(holdersOfOldLocks);
        all.removeIf(known -> known.frame == null && known.locks.held() <= 0);
        all.addAll(segments);
        holdersOfOldLocks = all;
    }

    /** Needs no lock. */
    public boolean mayHaveOldLocks() {
        return !holdersOfOldLocks.isEmpty();
    }

    /** Whether one of them may run under its old lock. One that queues for a JVM monitor may be waiting for the asker. */
    public boolean isOldLockInUse() {
        addHoldersOfOldLocks(List.of());
        return holdersOfOldLocks.stream()
                .anyMatch(segment -> segment.thread == null || segment.thread.getState() != Thread.State.BLOCKED);
    }

    // What other packages may read. The fields' comments say what each means.

    public int users() {
        return users;
    }

    public @Nullable LaterChanges laterChanges() {
        return laterChanges;
    }

    public boolean isBorrowed() {
        return borrowed;
    }

    public @Nullable LoanedWrite unstamped() {
        return unstamped;
    }

    public boolean isExposed() {
        return exposed;
    }

    public Retention retention() {
        return retention;
    }

    public @Nullable Object body() {
        return body;
    }

    public @Nullable History history() {
        return history;
    }

    public Deps deps() {
        return deps;
    }

    public Deps runningDeps() {
        return runningDeps;
    }

    public Making making() {
        return making;
    }

    public @Nullable ThreadSegment maker() {
        return maker;
    }

    public boolean hasLetIn() {
        return hasLetIn;
    }

    public Set<ThreadSegment> bodyWaiters() {
        return bodyWaiters == null ? Set.of() : bodyWaiters;
    }

    public boolean isDeletedInHold() {
        return deletedInHold;
    }

    public boolean isCostlyToLoad() {
        return costlyToLoad;
    }

    public @Nullable ThreadSegment saver() {
        return saver;
    }

    public @Nullable ResidentObject heldBelow() {
        return heldBelow;
    }

    public @Nullable TaskGroup tasks() {
        return tasks;
    }
}
