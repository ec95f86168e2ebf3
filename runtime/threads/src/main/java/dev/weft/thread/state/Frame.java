package dev.weft.thread.state;

import dev.weft.inspect.MethodName;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.change.ChangeLog;
import dev.weft.thread.change.ContainerUpdate;
import dev.weft.thread.change.LaterChanges;
import dev.weft.thread.jvm.WriteBarrier;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One call's stay in one shared object. Its <em>marks</em> are the fields that it may have changed. A set of fields is
 * a mask: bit i is field i, and fields past 62 share bit 63. Only the frame's own thread writes the marks.
 *
 * <p>A <em>part</em> is a mutable object that the body's state leads to, such as a list in one of its fields.
 *
 * <p>Three fields tell a saver what the frame may have changed. They are not one, because different threads write them:
 * a frame pauses without the lock, while another thread may be saving it.
 *
 * <pre>
 * paused log  unsaved
 * no     null no       Any marked field may have changed. A frame begins so.
 * no     set  no       It is <em>watched</em>: its changes are in the log, owed, or show against its baselines.
 * no     any  yes      The same, and the next holder must save first: it has waited in mid-call with marks, or it owes
 *                      the changes of a step or of a save that failed.
 * yes    null no       Its changes are saved, or belong to the hold. Its marks only say what its locals may lead to.
 * yes    null yes      It has paused without saving, so the next holder must save first.
 * yes    set  any      Only a stream's step whose hold was undone. It stays watched, so that its writes are refused.
 * </pre>
 *
 * <p>Its other flags do not depend on those, nor on each other. Only the fields that the hooks of woven code use at every
 * access are public.
 */
public final class Frame {
    /** Each step of a priority queue is an update, which should cost no fence. */
    private static final AtomicReferenceFieldUpdater<Frame, @Nullable ContainerUpdate> UPDATE =
            AtomicReferenceFieldUpdater.newUpdater(Frame.class, ContainerUpdate.class, "update");

    /** Hears, on a frame's own thread, of changes that the frame's code is about to make. */
    public interface Observer {
        /** The frame is about to make its first mark, and another thread may hold the monitor. */
        void beginBesideHolder(Frame frame);

        /** The frame is a watched call, and is about to get at the parts of these fields. */
        void reaching(Frame frame, long fields);

        void changing(Frame frame, @Nullable Object target);

        void caching(Frame frame, Object target);

        void assigning(Frame frame, long field, @Nullable Object value);

        void assigningUnseen(Frame frame, long fields);

        /** The frame has just assigned these fields, and its caller may have its error. */
        void assignedLate(Frame frame, long fields);

        void changedLate(Frame frame, Object target);
    }

    /** How far the save is that a frame's thread has asked for. Another thread's snapshot may do in its place. */
    enum OwnSave {
        NONE,
        AWAITED,
        CARRIED,
        WRITTEN
    }

    /** The set of all fields. */
    public static final long ALL_FIELDS = -1L;

    // For the hooks of woven code

    /** The thread, while this is its innermost frame on this member; otherwise null. Woven code reads it. */
    public @Nullable Thread running;

    /** The fields assigned since the frame last saved. */
    public long written;

    /** The fields whose mutable contents were reached since then. A transient field may lead into all. */
    public long reached;

    /** The fields of whose collections it may have an iterator, an entry or a view. No save clears them. */
    public long walked;

    /** The fields that hold an array of primitives which was stored into, and to which no local variable leads. */
    public long filled;

    /** The fields whose contents were only looked at. They need no saving, but a local variable may lead into them. */
    public long readOnly;

    /** The fields that were read outside synchronized methods. An assignment to one may build on what it held. */
    public long read;

    /**
     * Its code has read a field that can change, since it last called another object; see
     * {@code Causality.isIndependent}.
     */
    public boolean hasRead;

    /** It has ever read such a field. */
    public boolean hasReadAField;

    /** Its code may hold a part that it only looks at, and look again with no further mark. */
    public boolean keepsPart;

    // What is saved of its changes; see the table above

    /** Fields reached before the last save. A local variable may still lead into them. */
    long aliased;

    /**
     * Null unless every change that the frame has made since its marks were last saved is known: it is then in here.
     */
    volatile @Nullable ChangeLog log;

    /** Its watch has begun while its thread was off its carrier. */
    private boolean lacksBaseline;

    /** Fields with unsaved changes that the frame answers for, whatever its log says. Written under the lock. */
    volatile long owed;

    /** Such fields, while a save that has them is being written. Written under the lock. */
    volatile long saving;

    /** It has changes that may be unsaved, and the next holder must save them first. Under the lock. */
    boolean unsaved;

    /** Its own thread sets the first two, and a saver the others, under the lock. */
    volatile OwnSave ownSave = OwnSave.NONE;

    /** It is in its object's list. It joins when it turns unsettled, and leaves some time after. Under the lock. */
    boolean listed;

    /** It waits for another object or for the monitor, and has changed nothing since it saved or became unsaved. */
    boolean paused;

    /** The innermost update that it is in the middle of, inside the JDK. */
    volatile @Nullable ContainerUpdate update;

    /** Whether a saver has ever waited for an update of its to end. */
    private volatile boolean updateAwaited;

    // Tasks and parallel streams

    /** The hold that the frame is part of, if it runs a step of the holder's parallel stream. */
    @Nullable
    TaskGroup group;

    /** The hold whose undoing stops this task. */
    @Nullable
    TaskGroup startedBy;

    /** The frame that waits for this one, if this runs one step of its parallel stream. */
    @Nullable
    Frame parent;

    /** The fields in which the write barrier has admitted a change to a claimed part. */
    private long admitted;

    /** It is a task's, and has made a change since it last saved that other threads can poll for. */
    private volatile boolean published;

    /** Whether the steps of its parallel streams may still leave their saves to it. */
    private boolean takesSteps;

    // Facts that its own thread sets once

    /** The call has waited for all that it and its object had seen. */
    private boolean exposed;

    /** It runs a task, lambda or inner object of the body for another thread, and is no call. */
    private boolean visiting;

    /** Its result could not be sent. */
    private boolean resultRefused;

    // Failed calls

    /** Its caller may have its error: its thread is dead, or its origin no longer vouches for it. */
    volatile boolean suspected;

    /** A handler of its dead thread was skipped or broken off. */
    private boolean cutShort;

    /** The body's parts were claimed before it ran, and the barrier has seen all that it did, so {@link #changed} is exact. */
    private boolean exact;

    /** It had nothing unsaved when its thread died, and the barrier has seen no change since. */
    private volatile boolean diedClean;

    /** What its code last gave to the JDK to fill, as by a read or a collector, with all that lies behind that. */
    private volatile List<Object> inputs = List.of();

    /** The fields of its earlier inputs. One read may run inside another, so the JDK may still be filling those. */
    private volatile long earlierInputs;

    // Private locks

    /** It has begun to wait on a private lock or its condition, and has not left that lock since. */
    private volatile boolean waitsPrivately;

    /** Writes in its object have been undone since it last asked for a private lock. */
    private volatile boolean mayHaveReadUndone;

    private boolean usesStamps;

    /** How many monitors of plain objects its code has entered, or is entering. It may be too high, never too low. */
    private int plainMonitors;

    // What it counts, and where it is

    /**
     * How many other objects its thread is the saver of, in operations that it has asked for; see {@link Snapshots}.
     */
    int savesElsewhere;

    /** The semaphores that it may have borrowed from, and whether a handler releases to each. Only its own thread looks into it. */
    private @Nullable IdentityHashMap<Semaphore, Boolean> permits;

    /** What it runs, if it is a call. {@code Meters} counts its times under that name. */
    private @Nullable MethodName method;

    /** The time that it has spent in operations on other objects, but for their monitors. */
    long onwardNanos;

    /** The time that it has spent in {@code wait}. */
    long waitNanos;

    /** The time that it has spent queueing for monitors. */
    long lockNanos;

    /** Its object's {@link FrameSet#saves} when it began. */
    private final int savesBefore;

    private int tasks;
    private final Ref ref;
    public final ThreadSegment segment;
    public final ResidentObject resident;
    public final @Nullable Frame outer;

    /** The object's other frames. */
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
        segment = null;
        resident = null;
        outer = null;
        savesBefore = 0;
    }

    Frame(ThreadSegment segment, ResidentObject resident, @Nullable Object body) {
        this.ref = resident.ref;
        this.segment = segment;
        this.resident = resident;
        this.outer = segment.frame;
        this.savesBefore = resident.frames.saves;
        this.body = body;
    }

    public Ref ref() {
        return ref;
    }

    public void setMethod(MethodName running) {
        method = running;
    }

    public void setPermits(@Nullable IdentityHashMap<Semaphore, Boolean> borrowed) {
        permits = borrowed;
    }

    /** It has exchanged dependencies with its object, which covers all that it has read. */
    public void forgetReads() {
        hasRead = false;
    }

    /** Its code has spent that long joining a logical thread, which counts as an onward call. */
    public void joined(long nanos) {
        onwardNanos += nanos;
    }

    public void calledOnward(long nanos) {
        onwardNanos += nanos;
    }

    public void queued(long nanos) {
        lockNanos += nanos;
    }

    public void waited(long nanos) {
        waitNanos += nanos;
    }

    /** How long it has queued for monitors so far. */
    public long lockNanos() {
        return lockNanos;
    }

    public boolean isVisiting() {
        return visiting;
    }

    public boolean isDead() {
        return segment != null && segment.death != null;
    }

    /** Null in a frame that belongs to no runtime. */
    public @Nullable ThreadId thread() {
        return segment == null ? null : segment.id;
    }

    /** False until the constructor of the shared class's first superclass has returned. */
    public boolean hasBody() {
        return body != null;
    }

    public Object body() {
        return Objects.requireNonNull(body);
    }

    /** Its own thread has deleted the object, and goes on in what is left. */
    public boolean isInDeletedBody() {
        return resident != null && body != resident.body;
    }

    /** Names the body that is being constructed, so that calls back into it find it. */
    public void bind(Object constructed) {
        body = constructed;
        if (resident != null) {
            resident.body = constructed;
        }
    }

    /** Marks the fields, before its code can get at their parts. */
    public void reach(long fields) {
        reachElements(fields);
        walked |= fields;
    }

    /** As {@link #reach}, if its code only adds, finds or removes elements, and so gets at no node of a collection. */
    public void reachElements(long fields) {
        if ((reached & fields) != fields) {
            approach(fields);
            reached |= fields;
        }
    }

    /** Marks the fields, before its code stores into their arrays. */
    public void fill(long fields) {
        approach(fields);
        filled |= fields;
    }

    /** Its code is about to change a part of these fields. */
    public void admit(long fields) {
        reachElements(fields);
        if ((changed() & fields) != fields) {
            admitted |= fields;
        }
    }

    /** The fields that it is known to have changed, if the body's parts are claimed. */
    public long changed() {
        return written | filled | admitted;
    }

    /** Whether a failed call may be running in its object. If this frame only reads, it should not count as a writer then. */
    public boolean isBesideFailedCall() {
        LaterChanges changes = resident == null ? null : resident.laterChanges();
        return changes != null && changes.anyWasRunning();
    }

    /** True once the body's parts are claimed, before its code runs. False once that code may change a part unseen. */
    public void setExact(boolean exact) {
        this.exact = exact;
    }

    /** The fields that it may have changed: its marks, unless the barrier knows better. */
    public long mayHaveChanged() {
        return exact ? changed() | owed : touched();
    }

    /** Under the lock: its thread has just died, and is armed in the write barrier. */
    public void died() {
        diedClean = paused && !unsaved && (segment.frame != this || segment.isBlocked());
    }

    /** For a dead frame: the fields in which it may leave a change that nobody has saved. */
    public long leftUnsaved() {
        return (diedClean ? fresh() | owed : touched()) | saving;
    }

    /** Whether it is a call without the monitor, whose writes go neither with a hold nor with a deleted body. */
    public boolean savesForItself() {
        return !isInHold() && !isUndone() && !isInDeletedBody();
    }

    /** For its own thread. The fields are those of the inputs that it had so far. */
    public void setInputs(List<Object> filled, long fieldsOfLast) {
        long all = earlierInputs | fieldsOfLast;
        earlierInputs = all;
        inputs = filled;
    }

    public long earlierInputs() {
        return earlierInputs;
    }

    public List<Object> inputs() {
        return inputs;
    }

    public void markCutShort() {
        cutShort = true;
    }

    public boolean wasCutShort() {
        return cutShort;
    }

    /** It runs a task, which is about to store into a volatile field or a concurrent part of the state. */
    public void publish() {
        if (!published) {
            resident.frames.anyPublished = true;
            published = true;
        }
    }

    public boolean hasPublished() {
        return published;
    }

    /** For a frame in the hold: whether it is the holder's, or a step of the holder's parallel stream. */
    public boolean isHoldersOwn() {
        return resident.holder == segment || (parent != null && parent.isHoldersOwn());
    }

    private void approach(long fields) {
        watchIfBesideHolder();
        watchParts(fields & ~reachable());
    }

    /** If it is a watched call, notes how these fields are before its code can change their parts. */
    public void watchParts(long fields) {
        if (log != null && fields != 0 && !isInHold() && !isUndone()) {
            segment.upcalls.observer().reaching(this, fields);
        }
    }

    /** The fields whose parts its code may change, or may have changed since it last saved. */
    public long reachable() {
        return reached | aliased | filled;
    }

    /** Whether it may have to report an assignment. */
    public boolean reports() {
        return WriteBarrier.armed != 0 || isBesideHolder();
    }

    public boolean isBesideHolder() {
        ThreadSegment holder = resident == null ? null : resident.holder;
        return holder != null && holder != segment;
    }

    /**
     * A frame needs no watch until its first mark, and one that only passes through or takes the monitor never does.
     */
    private void watchIfBesideHolder() {
        if (isBesideHolder() && log == null && touched() == 0 && !isInHold()) {
            segment.upcalls.observer().beginBesideHolder(this);
        }
    }

    /** The frame's code changes the object, which may be a part of the state. Null stands for one that is not known. */
    public void changing(@Nullable Object target) {
        if (segment != null) {
            if (diedClean) {
                diedClean = false;
            }
            segment.upcalls.observer().changing(this, target);
        }
    }

    /** A getter in its code keeps a result in the object. */
    public void caching(Object target) {
        if (segment != null) {
            segment.upcalls.observer().caching(this, target);
        }
    }

    /** Its code is about to give one field of the body this value. */
    public void assigning(long field, @Nullable Object value) {
        if (segment != null) {
            watchIfBesideHolder();
            segment.upcalls.observer().assigning(this, field, value);
        }
    }

    /** Its code may assign these fields in a way that does not show the values. */
    public void assigning(long fields) {
        read |= fields;
        if (segment != null) {
            watchIfBesideHolder();
            segment.upcalls.observer().assigningUnseen(this, fields);
        }
        written |= fields;
    }

    /** Its code has just assigned these fields. Its thread may have died since the look that came before the store. */
    public void assigned(long fields) {
        if (suspected) {
            segment.upcalls.observer().assignedLate(this, fields);
        }
    }

    /** The same, after a change to the target. */
    public void changed(Object target) {
        if (suspected) {
            segment.upcalls.observer().changedLate(this, target);
        }
    }

    /**
     * Its code calls the JDK to update the container, and the JDK may call back midway; see {@code ContainerUpdates}.
     */
    public void beginUpdate(Object container, boolean tears, @Nullable BooleanSupplier awake) {
        UPDATE.lazySet(this, new ContainerUpdate(container, tears, false, awake, update));
    }

    /** As {@link #beginUpdate}, for one entry of a map that stays whole. */
    public void beginEntryUpdate(Object map) {
        UPDATE.lazySet(this, new ContainerUpdate(map, false, true, null, update));
    }

    public void endUpdate(boolean completed) {
        ContainerUpdate ended = Objects.requireNonNull(update);
        UPDATE.lazySet(this, ended.outer());
        if (updateAwaited) {
            try (var _ = segment.loop().lock()) {
                resident.wakeSleepers();
            }
        }
        if (!completed && isDead()) {
            segment.upcalls.updateBrokenOff(this, ended);
        }
    }

    /** From now on the end of an update wakes the savers that wait for it. */
    public void markUpdateAwaited() {
        updateAwaited = true;
    }

    /** Under the lock: its thread queues for a monitor, perhaps one of a saver that waits for it. */
    public void queues() {
        for (Frame frame = this; frame != null; frame = frame.outer) {
            if (frame.updateAwaited) {
                frame.resident.wakeSleepers();
            }
        }
    }

    /** If the call is the outermost on a synchronized method, its hold is undone instead of released. */
    public void refuseResult() {
        resultRefused = true;
    }

    /** The fields whose parts its code may have in hand. */
    public long held() {
        return resident != null && resident.maker == segment ? ALL_FIELDS : reached | aliased;
    }

    /**
     * Whether a local variable may lead to a part that its marks do not. A mark names the field that led to the part, and the
     * part may have moved since. A comparison with the last save shows only the moves that are not saved.
     */
    public boolean mayHoldMovedPart() {
        return savesBefore != resident.frames.saves && (reached | aliased | readOnly) != 0;
    }

    /** Whether a local variable may hold anything of the state. */
    public boolean hasUsedState() {
        return hasReadAField || keepsPart || (touched() | aliased | readOnly | read) != 0;
    }

    /** Whether it may have a permit or a stamp. Neither has an owner, so only its own code can give one back. */
    public boolean mayHavePermitsOrStamps() {
        return permits != null || usesStamps;
    }

    /** Under the lock, for a frame whose thread has long been stuck. Permits and stamps do not count: a failover frees them. */
    boolean mayHoldPrivateLock() {
        return plainMonitors > 0 || segment.locks.held() > 0;
    }

    public void countPlainMonitors(int change) {
        plainMonitors += change;
    }

    public void useStamps() {
        usesStamps = true;
    }

    /** Its code is about to take a private lock, and will read under that what it may wait for. */
    public void locksPrivately() {
        if (mayHaveReadUndone) {
            mayHaveReadUndone = false;
        }
    }

    /** Its code is about to wait on a private lock or its condition. It fails if what it waits for may be undone. */
    public void beginPrivateWait() {
        waitsPrivately = true;
        if (mayHaveReadUndone) {
            try (var _ = segment.loop().lock()) {
                segment.kill("it was about to wait inside " + ref + " when writes there were undone");
            }
            segment.checkAlive();
        }
    }

    public void endPrivateWait() {
        if (waitsPrivately) {
            waitsPrivately = false;
        }
    }

    /** Writes in its object have been undone. Returns whether it waits where no undoing can wake it. */
    public boolean isStrandedByUndoing() {
        mayHaveReadUndone = true;
        return waitsPrivately;
    }

    /** Its code may start a parallel stream. */
    public void fork() {
        takesSteps = true;
    }

    public boolean hasForked() {
        return takesSteps;
    }

    /** Its code gives out a task that may hold parts. Returns how many it has given. */
    public int countTask() {
        return ++tasks;
    }

    /** It runs a task that may hold parts of these fields. */
    public void borrow(long fields) {
        if (fields != 0) {
            approach(fields);
            aliased |= fields;
            walked |= fields;
        }
    }

    /** It runs a step of that frame's parallel stream, if there is one. */
    public void runFor(@Nullable Frame waiting) {
        parent = waiting != null && waiting.resident == resident ? waiting : null;
    }

    /** The frame's marks. */
    public long touched() {
        return fresh() | aliased | owed;
    }

    /** The marks that its code has made since the frame last saved. */
    public long fresh() {
        return written | reached | filled;
    }

    /** Whether its writes are part of the current hold. */
    public boolean isInHold() {
        return (resident != null && resident.holder == segment)
                || (group != null && group.state == TaskGroup.State.OPEN);
    }

    /** Whether it must stay among {@link FrameSet#unsettled}. Under the lock. */
    boolean isUnsettled() {
        return log != null
                || unsaved
                || (owed | saving) != 0
                || update != null
                || (group != null && group.state != TaskGroup.State.RELEASED);
    }

    /** Whether a save or a new holder may pass over it, for as long as its thread does not run. Under the lock. */
    boolean hasNothingToSave() {
        return (paused || touched() == 0) && !isUnsettled() && !isInHold();
    }

    /** Whether it runs a stream's step whose hold has been undone. */
    public boolean isUndone() {
        return group != null && group.state == TaskGroup.State.UNDONE;
    }

    /** Its code stands still meanwhile. */
    public void awaitSave(boolean waits) {
        ownSave = waits ? OwnSave.AWAITED : OwnSave.NONE;
    }

    public boolean wasSavedByAnother() {
        return ownSave == OwnSave.WRITTEN;
    }

    /** For the frame's own thread. */
    public void markSaved() {
        if (resident != null) {
            resident.noteChanges(this);
        }
        aliased |= reached;
        written = 0;
        reached = 0;
        filled = 0;
        admitted = 0;
        if (published) {
            published = false;
        }
    }

    /**
     * Begins to log each change that its code makes. Under the lock. The frame is its thread's innermost, and has no
     * unsaved change but those that it owes.
     */
    public void watch() {
        if (log == null) {
            log = new ChangeLog();
            resident.frames.watched++;
            resident.frames.list(this);
            WriteBarrier.arm(Objects.requireNonNull(segment.thread));
        }
    }

    /** Under the lock: its thread was set aside with nothing unsaved, and is about to run. A holder may have begun meanwhile. */
    void watchAgain() {
        if (log == null && !paused && !unsaved && touched() != 0 && isBesideHolder() && !isInHold()) {
            watch();
            lacksBaseline = true;
        }
    }

    /** For its own thread, as soon as that can wait: completes {@link #watchAgain}. */
    public void takeBaselineIfDue() {
        if (lacksBaseline) {
            lacksBaseline = false;
            watchParts(reachable());
        }
    }

    /** Under the lock, for the frame's own thread or while that is stopped. From now on its marks count again. */
    public void unwatch() {
        ChangeLog ended = log;
        if (ended != null) {
            owed |= ended.isEmpty() ? 0 : touched() | ended.assigned();
            log = null;
            resident.frames.watched--;
            WriteBarrier.disarm(Objects.requireNonNull(segment.thread));
        }
    }

    /** Its thread goes to another object, or to the monitor. Under the lock if it is in an update. */
    public void pause() {
        if (update != null) {
            resident.frames.pausedInUpdates++;
            resident.frames.list(this);
        }
        paused = true;
    }

    /** For the frame's own thread, without the lock. */
    public void unpause() {
        if (paused && update != null) {
            try (var _ = segment.loop().lock()) {
                resident.frames.pausedInUpdates--;
            }
        }
        paused = false;
    }

    /** It takes over the unsaved changes of a frame that has run for it. Under the lock. */
    public void owe(long fields) {
        owed |= fields;
        resident.frames.setUnsaved(this, unsaved || owed != 0);
    }

    /** It is about to return, so the steps of its parallel streams must save for themselves. Under the lock. */
    public void refuseSteps() {
        takesSteps = false;
    }

    public void markVisiting() {
        visiting = true;
    }

    public void markExposed() {
        exposed = true;
    }

    public boolean isExposed() {
        return exposed;
    }

    // What other packages may read. The fields' comments say what each means.

    public @Nullable ChangeLog log() {
        return log;
    }

    public @Nullable MethodName method() {
        return method;
    }

    public @Nullable IdentityHashMap<Semaphore, Boolean> permits() {
        return permits;
    }

    public long owed() {
        return owed;
    }

    public long saving() {
        return saving;
    }

    public boolean isUnsaved() {
        return unsaved;
    }

    /** Under the lock. */
    public boolean isSetAside() {
        return segment.suspended;
    }

    public boolean isPaused() {
        return paused;
    }

    public @Nullable ContainerUpdate update() {
        return update;
    }

    /** Whether it runs a step of that hold, or a task that the hold has given to another thread. */
    public boolean stemsFrom(@Nullable TaskGroup hold) {
        return hold != null && (group == hold || (startedBy == hold && segment != resident.holder));
    }

    public @Nullable TaskGroup group() {
        return group;
    }

    public @Nullable Frame parent() {
        return parent;
    }

    public boolean wasResultRefused() {
        return resultRefused;
    }

    public long onwardNanos() {
        return onwardNanos;
    }

    public long waitNanos() {
        return waitNanos;
    }

    public @Nullable Object maybeBody() {
        return body;
    }
}
