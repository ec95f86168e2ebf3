package dev.weft.thread.state;

import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One call's time in one shared object. This class says where the call is and whether it runs. Each other concern is in a
 * file of its own: {@link FrameMarks}, {@link FramePath} and {@link FrameTimes}, which every call has, and the five parts below, which an ordinary
 * call never makes. {@link FrameReports} passes on the changes that the call's code announces.
 */
public final class Frame extends FrameStack {
    /** The thread, while this is its innermost frame on this member; otherwise null. Woven code reads it. */
    public @Nullable Thread running;

    private Ref ref;
    public final ThreadSegment segment;
    public final ResidentObject resident;
    public final @Nullable Frame outer;

    /** The object's other frames. Guarded by the loop lock. */
    @Nullable
    Frame previous;

    @Nullable
    Frame next;

    @Nullable
    Object body;

    /**
     * The call waits for another object or for the monitor, and has changed nothing since it saved or became unsaved. Its own
     * thread writes this without the lock; see the table in {@link FrameSaves}.
     */
    private boolean paused;

    /** The call has waited for all that it and its object had seen. Its own thread sets this once. */
    private boolean exposed;

    /** Whether it is exposed, or waits for the saves that must come first. */
    private boolean exposing;

    /** It is an {@link Attempt}'s, and so has nothing below it. */
    boolean isOfAttempt;

    /** The call's result could not be sent. Own thread only. */
    private boolean resultRefused;

    /** Writes here have been undone, and the call may have an entry that they removed. The saver sets this. */
    private volatile boolean mayHaveLostEntry;

    /** It may even have a whole map that they removed. Only the saver's calls go on with one, so this is for its own thread. */
    private boolean mayHaveLostMap;

    /** How many other objects the thread is the saver of, in operations that this call has asked for; see {@link Snapshots}. */
    int savesElsewhere;

    // Each part is null until its class makes it; see LazyPart.

    volatile @Nullable FrameSaves saves;
    volatile @Nullable FrameUpdates updates;
    volatile @Nullable FrameTasks tasks;
    volatile @Nullable FrameLocks locks;
    volatile @Nullable FrameFailure failure;

    /** A frame that belongs to no runtime. */
    @SuppressWarnings("NullAway") // only woven code sees it, which does not use what is missing
    public Frame(Ref ref) {
        super(0);
        this.ref = ref;
        segment = null;
        resident = null;
        outer = null;
    }

    Frame(ThreadSegment segment, ResidentObject resident, @Nullable Object body) {
        super(resident.frames.saves);
        this.ref = resident.ref;
        this.segment = segment;
        this.resident = resident;
        this.outer = segment.frame;
        this.body = body;
    }

    /** Makes an {@link Attempt}'s frame, which has been {@linkplain #clear cleared} or is new, that of a call in the object. */
    void reuse(Ref object) {
        ref = object;
    }

    @Override
    void clear() {
        super.clear();
        running = null;
        previous = null;
        next = null;
        body = null;
        paused = false;
        exposed = false;
        exposing = false;
        isOfAttempt = false;
        resultRefused = false;
        mayHaveLostMap = false;
        savesElsewhere = 0;
        // A volatile store is dear, and these are hardly ever set.
        if (mayHaveLostEntry || !isOrdinary()) {
            mayHaveLostEntry = false;
            saves = null;
            updates = null;
            tasks = null;
            locks = null;
            failure = null;
        }
    }

    // The parts, to read. Their static methods change them.

    public FrameSaves saves() {
        return saves == null ? FrameSaves.NONE : saves;
    }

    public FrameUpdates updates() {
        return updates == null ? FrameUpdates.NONE : updates;
    }

    public FrameTasks tasks() {
        return tasks == null ? FrameTasks.NONE : tasks;
    }

    public FrameLocks locks() {
        return locks == null ? FrameLocks.NONE : locks;
    }

    public FrameFailure failure() {
        return failure == null ? FrameFailure.NONE : failure;
    }

    /** Whether it has none of the parts, as nearly every call. */
    public boolean isOrdinary() {
        return saves == null && updates == null && tasks == null && locks == null && failure == null;
    }

    boolean isInPlainObject() {
        return resident != null && resident.isPlain();
    }

    /**
     * Whether the call is proved to change nothing just now: its object is plain, and it lacks the monitor. All that is done for writes
     * without the monitor then passes over it, as over a call that has only read numbers.
     */
    public boolean onlyReads() {
        return isInPlainObject()
                && resident.holder != segment
                && tasks == null
                && !failure().diedInBlock();
    }

    /** Whether its marks are all that a save needs to know of it. */
    public boolean hasOnlyMarks() {
        return saves().owed() == 0 && updates().innermost() == null;
    }

    // The thread and the body

    public Ref ref() {
        return ref;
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

    public @Nullable Object maybeBody() {
        return body;
    }

    /** Whether the call's own thread has deleted the object, and goes on in what is left. */
    public boolean isInDeletedBody() {
        return resident != null && body != resident.body();
    }

    /** Names the body that is being constructed, so that calls back into it find it. */
    public void bind(Object constructed) {
        body = constructed;
        if (resident != null) {
            resident.setBody(constructed);
        }
    }

    /** Whether something knows the paused call by its Java thread, as the write barrier does for one that is watched. */
    public boolean isTiedToThread() {
        return saves().log() != null
                || updates().innermost() != null
                || tasks != null
                || (failure != null && !FrameFailure.isAcquitted(this));
    }

    // The monitor

    /** Whether the call's writes are part of the current hold. */
    public boolean isInHold() {
        return (resident != null && resident.holder == segment) || tasks().isInOpenHold();
    }

    public boolean isBesideHolder() {
        ThreadSegment holder = resident == null ? null : resident.holder;
        return holder != null && holder != segment;
    }

    /** Whether this is a call without the monitor, whose writes go neither with a hold nor with a deleted body. */
    public boolean savesForItself() {
        return !isInHold() && !tasks().isUndone() && !isInDeletedBody();
    }

    // Pausing and returning

    /** The thread goes to another object, or to the monitor. Under the lock if the call is in the middle of an update. */
    public void pause() {
        if (updates().innermost() != null) {
            resident.frames.pausedInUpdates++;
            resident.frames.list(this);
        }
        paused = true;
    }

    /** For the frame's own thread, without the lock. */
    public void unpause() {
        if (paused && updates().innermost() != null) {
            try (var _ = segment.loop().lock()) {
                resident.frames.pausedInUpdates--;
            }
        }
        paused = false;
    }

    public boolean isPaused() {
        return paused;
    }

    /** Whether the frame must stay among {@link FrameSet#unsettled}. Under the lock. */
    boolean isUnsettled() {
        return saves().isUnsettled() || updates().innermost() != null || tasks().isUnreleased();
    }

    /** Whether a save or a new holder may pass over the frame, for as long as its thread does not run. Under the lock. */
    boolean hasNothingToSave() {
        return (paused || touched() == 0) && !isUnsettled() && !isInHold();
    }

    /** Under the lock; see {@link FrameSet#setAside}. */
    public boolean isSetAside() {
        return segment.suspended;
    }

    public void beginExposing() {
        exposing = true;
    }

    public boolean isExposing() {
        return exposing;
    }

    public void markExposed() {
        exposed = true;
    }

    public boolean isExposed() {
        return exposed;
    }

    public void markMayHaveLostEntry() {
        mayHaveLostEntry = true;
    }

    public void markMayHaveLostMap() {
        mayHaveLostMap = true;
    }

    public boolean mayHaveLostMap() {
        return mayHaveLostMap;
    }

    public boolean mayHaveLostEntry() {
        return mayHaveLostEntry;
    }

    /** If the call is on a synchronized method, its hold is undone instead of released. */
    public void refuseResult() {
        resultRefused = true;
    }

    public boolean wasResultRefused() {
        return resultRefused;
    }
}
