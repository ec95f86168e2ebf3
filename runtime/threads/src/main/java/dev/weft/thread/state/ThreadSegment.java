package dev.weft.thread.state;

import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.jvm.FrameMemo;
import dev.weft.thread.jvm.Permits;
import dev.weft.thread.message.CallChain;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of one logical thread that is on one member: its frames there, the monitors that it holds there, and the one
 * Java thread that runs them all. A call that comes back to this member runs on that same Java thread, on top of the
 * call that led to it. Frames that wait may be {@linkplain FrameStack unwound}, and then go on on a new Java thread.
 *
 * <p>This class says which thread that is, where it is, and whether it lives. Each other concern is in a file of its own. Every segment has
 * the layers {@link SegmentHead}, {@link SegmentParking}, {@link SegmentLease}, {@link SegmentVoucher}, {@link SegmentInterrupts}, {@link SegmentDeps},
 * {@link SegmentLoading}, {@link SegmentActivity}, {@link SegmentMonitors}, {@link SegmentCalls}, {@link SegmentStack} and {@code Progress}.
 *
 * <p>Fields are guarded by the loop lock unless they say otherwise, here and in the layers.
 */
public final class ThreadSegment extends SegmentHead {
    final LocalMember local;
    public final Upcalls upcalls;
    public final ThreadId id;

    /** Null while the segment only holds monitors for a block that runs elsewhere, or {@link #lacksThread}. */
    @Nullable
    Thread thread;

    /** Something may know the Java thread, so no other may take its place. */
    private volatile boolean keepsThread;

    /** It has a {@linkplain Loop#submit job} in the queue, which is to bring it a Java thread. */
    private boolean awaitsJob;

    /** Null unless it awaits this in place of such a job. */
    private @Nullable Trial trial;

    /** Its call waits in the {@code Lobby}. */
    private boolean isInLobby;

    /** It has, and has taken no step since. So nobody may have looked at its voucher, or at the members that it needs. */
    private boolean wasInLobby;

    /** The innermost frame here. Written by the segment's own thread, under the lock. */
    @Nullable
    Frame frame;

    /** The thread runs an observer's code, which must not see the segment; see {@code Threads.aside}. Own thread only. */
    private boolean aside;

    // The parts that a thread lacks while it merely visits. Each is made under the lock.

    /** Set at the origin only. */
    @Nullable
    Lifetime lifetime;

    AppLocks locks = AppLocks.NONE;

    @Nullable
    Transaction transaction;

    @Nullable
    SegmentSignals signals;

    SegmentEdits edits = SegmentEdits.NONE;

    /** Null while the thread is alive, as far as this member knows. It may be read without the lock. */
    volatile @Nullable Death death;

    ThreadSegment(LocalMember local, Upcalls upcalls, ThreadId id, CallChain callChain) {
        super(callChain, local.loop.heldNanos());
        this.local = local;
        this.upcalls = upcalls;
        this.id = id;
    }

    // Its member

    public Loop loop() {
        return local.loop;
    }

    /** The incarnation that the segment is on. */
    public long member() {
        return local.self;
    }

    public boolean isOn(LocalMember member) {
        return local == member;
    }

    // Its Java thread

    public @Nullable Thread thread() {
        return thread;
    }

    public void attachThread(Thread runner) {
        thread = runner;
        awaitsJob = false;
        trial = null;
        isInLobby = false;
    }

    /** Whether it has unwound frames or calls, or a call that has just come, and no Java thread. */
    public boolean lacksThread() {
        return thread == null
                && (frame != null || incomingCall() != null || (lifetime == null && pendingCall() != null));
    }

    /**
     * Whether nothing here can run before a message comes or its wait ends, nor would if it died: its frames are unwound, and have no
     * handler, task, private lock or unsaved write. Or its call waits in the lobby. So it needs no voucher, and its death waits for no Java thread.
     */
    public boolean isDormant() {
        boolean waits = frame != null && incomingCall() == null && (!hasHead() || releasedMonitor() != null);
        return isInLobby || (!awaitsJob && trial == null && waits && diesUnseen());
    }

    /** Whether the living head is here with no Java thread, and has nothing that only such a thread could hold, show or act on. */
    public boolean needsOnlyItsHead() {
        return thread == null
                && death == null
                && hasHead()
                && incomingCall() == null
                && !keepsThread
                && lifetime == null
                && transaction == null
                && locks == AppLocks.NONE
                && !edits.isMade()
                && (signals == null || signals.mayPass())
                && remoteHolds == null
                && binding() == 0
                && context().length == 0
                && !isInsideLoad()
                && !hasLines();
    }

    public boolean isInLobby() {
        return isInLobby;
    }

    /** Whether the segment has nothing on this member but a call that has not begun. */
    public boolean mayEnterLobby() {
        return frame == null && heldMonitor() == null && !isDead() && diesUnseen();
    }

    /** It stays until it gets a job or a Java thread. */
    public void enterLobby() {
        isInLobby = true;
        wasInLobby = true;
        upcalls.stepped(this);
    }

    /** True once, before the first step after a wait in the lobby. */
    boolean takeWasInLobby() {
        if (!wasInLobby) {
            return false;
        }
        wasInLobby = false;
        return true;
    }

    /** Whether it would run nothing if it died now. That holds if it is dormant, and also if it only awaits its turn for a Java thread. */
    boolean diesUnseen() {
        boolean isDormant = lacksThread() && lifetime == null && locks.anchors().length == 0 && loadingHere() == null;
        for (Frame next = frame; next != null && isDormant; next = next.outer) {
            isDormant = isQuiet(next)
                    && next.isPaused()
                    && (next.isInHold()
                            || (next.hasOnlyOldMarks() && !next.saves().isUnsaved()));
        }
        return isDormant;
    }

    /** Whether the frame, which is in a call, would run none of the application's code on any thread if that failed. */
    private static boolean isQuiet(Frame frame) {
        return !frame.mayRunHandler() && frame.tasks() == FrameTasks.NONE && !FrameLocks.mayExcludeOthers(frame);
    }

    /** Whether no part of the thread, from its origin up to this one, would run in a shared call or monitor if it died in its present call. */
    boolean isQuietSoFar() {
        if (lifetime != null) {
            return isOutside() && transaction == null;
        }
        boolean isQuiet =
                (frame != null || journey() != null) && callChain().areOuterPartsQuiet() && loadingHere() == null;
        for (Frame next = frame; next != null && isQuiet; next = next.outer) {
            isQuiet = isQuiet(next);
        }
        return isQuiet;
    }

    /** On the origin: whether the thread is in no object, monitor or private lock, but for those of its open call. */
    public boolean isOutside() {
        return frame == null
                && loadingHere() == null
                && locks.anchors().length == 0
                && (outcall() == null || !outcall().enters())
                && callChain().size() <= 1
                && !callChain().holdsAny();
    }

    /** Whether a member's loss needs nothing of the segment before the barrier ends, even if that kills its thread. */
    boolean sleepsThroughFaults() {
        return lifetime != null
                ? isOutside() && transaction == null
                : callChain().areOuterPartsQuiet() && isDormant();
    }

    /** Has the frames of a segment that died dormant leave, unless they have or do. */
    public void rouse() {
        if (lacksThread()) {
            findThread(heldMonitor() != null);
        }
    }

    /** The head has been woken, and has no Java thread. A new call may have to wait for one. */
    void wakeWithoutThread() {
        if (isHurried() || isDead() || frame != null || incomingCall() == null) {
            findThread(isHurried() || isUrgent());
        } else if (!isInLobby) {
            upcalls.callAwaitsThread(this);
        }
    }

    /** The head has work to do, and no Java thread. A job would wait behind those that this thread must overtake. */
    public void findThread(boolean overtakes) {
        Trial earlier = trial;
        boolean hasBegun = earlier != null && earlier.hasBegun();
        if (earlier == null || hasBegun || overtakes) {
            trial = frame == null || awaitsJob || hasBegun ? null : upcalls.maybeTry(this, overtakes);
            if (trial == null) {
                requireThread(overtakes);
            }
        }
    }

    public @Nullable Trial trial() {
        return trial;
    }

    /** Its trial has been kept, and the frame has ended or waits again. */
    public void trialKept() {
        trial = null;
    }

    /** The head has work to do that no trial can. */
    public void requireThread() {
        trial = null;
        requireThread(isHurried() || isUrgent());
    }

    private void requireThread(boolean overtakes) {
        isInLobby = false;
        if (overtakes) {
            upcalls.startThread(this);
        } else if (!awaitsJob) {
            awaitsJob = true;
            upcalls.submitJob(this);
        }
    }

    @Override
    public boolean adopt(Thread runner) {
        try (var _ = local.loop.lock()) {
            if (!awaitsJob) {
                return false;
            }
            attachThread(runner);
            return true;
        }
    }

    /** For the Java thread itself, under the lock. */
    public void detachThread() {
        thread = null;
        threadLeaves();
        if (frame != null) {
            frame.running = null;
        }
    }

    /** For a new Java thread, before it runs anything. */
    public void takeOverFrames() {
        if (frame != null) {
            frame.running = thread;
        }
    }

    /** From now on one Java thread runs the segment for as long as it has frames. For that thread, or under the lock. */
    public void keepThread() {
        if (!keepsThread) {
            keepsThread = true;
        }
        if (lacksThread()) {
            upcalls.startThread(this);
        }
    }

    /** The application has unparked the thread, whose head is here. The permit is its Java thread's. */
    public void givePermit() {
        keepThread();
        Permits.give(Objects.requireNonNull(thread));
    }

    public boolean keepsThread() {
        return keepsThread;
    }

    /** Gives a Java thread of the runtime's the ID as its name, which logs show. Most never log, so it is done late. */
    public void nameJavaThread() {
        Thread running = thread;
        if (running != null && !isOrdinary() && running.getName().isEmpty()) {
            running.setName("weft-" + id);
        }
    }

    public void setAside(boolean hidden) {
        aside = hidden;
    }

    public boolean isAside() {
        return aside;
    }

    /** The thread enters the runtime. Throws {@link StackOverflowError} if it is recursing without end. */
    public void checkStack() {
        noteStep(isMounted(), frame == null);
    }

    // Its origin

    /** Makes this member the thread's origin. */
    public void beginHere(Lifetime begun) {
        lifetime = begun;
        headBegins();
    }

    public @Nullable Lifetime lifetime() {
        return lifetime;
    }

    /** Whether this is the origin of a thread that the runtime started, which does not outlive its failure. */
    public boolean isStarted() {
        return lifetime != null && !lifetime.ordinary;
    }

    /** Whether the Java thread is one of the application's own. */
    boolean isOrdinary() {
        return lifetime != null && lifetime.ordinary;
    }

    // Its frames and locks

    private boolean isFrameMemoised;

    public @Nullable Frame frame() {
        return frame;
    }

    /** The frame whose code the thread runs. Tails run in none, even on top of one that they have come back to. Own thread only. */
    public @Nullable Frame runningFrame() {
        return frame == null || frame.isCovered ? null : frame;
    }

    /** Tails are about to run. Gives what {@link #uncover} must get after them. */
    public @Nullable Frame coverFrame() {
        Frame below = runningFrame();
        if (below != null) {
            below.isCovered = true;
        }
        return below;
    }

    public static void uncover(@Nullable Frame below) {
        if (below != null) {
            below.isCovered = false;
        }
    }

    /** For its own thread, which is loading no object; see {@link FrameMemo}. */
    public void memoiseFrame() {
        isFrameMemoised = true;
        FrameMemo.note(frame == null || frame.isExposed(), frame == null);
    }

    void setFrame(@Nullable Frame top) {
        if (isFrameMemoised && thread != null) {
            isFrameMemoised = false;
            FrameMemo.forget(thread);
        }
        if (frame != null) {
            frame.running = null;
        }
        frame = top;
        if (top != null) {
            top.running = top.tasks().isHidden() ? null : thread;
        }
        updateActivity();
    }

    /** The object, if the innermost frame is in it. An operation on that needs no route. */
    public @Nullable ResidentObject innermost(Ref ref) {
        return frame != null && frame.resident.ref.equals(ref) ? frame.resident : null;
    }

    /** Whether this member may still run code of the thread that is inside a shared call or monitor. */
    public boolean isInside() {
        if (lifetime == null) {
            return thread != null || lacksThread();
        }
        Death dead = death;
        // The thread must hear that a lock which it holds between calls is lost. For what follows, see
        // Death.mayUseKeptLock.
        return frame != null
                || outcall() != null
                || callChain().size() > 0
                || (locks.anchors().length > 0
                        && (dead == null || (!dead.wasThrown() && thread != null && thread.isAlive())));
    }

    /** The thread's application locks, to read. */
    public AppLocks locks() {
        return locks;
    }

    /** The same, to add to. */
    public AppLocks ownLocks() {
        if (locks == AppLocks.NONE) {
            locks = new AppLocks();
        }
        return locks;
    }

    /** To read; {@link SegmentEdits#of} gives one to change. */
    public SegmentEdits edits() {
        return edits;
    }

    public @Nullable SegmentSignals signals() {
        return signals;
    }

    /** Null unless the thread is in one. See also {@link Transaction#activeIn}. */
    public @Nullable Transaction transaction() {
        return transaction;
    }

    /** As {@link #await}, for a step that only the object's maker or holder can make true. The wait may close a cycle with a transaction. */
    public void awaitHoldOf(ResidentObject resident, BooleanSupplier step) {
        try {
            await(() -> step.getAsBoolean() || sleepBehind(resident));
        } finally {
            try (var _ = loop().lock()) {
                stopSleepingBehind();
            }
        }
    }

    /** A step of such a wait that is not yet done. {@link #stopSleepingBehind} must follow the last. */
    public boolean sleepBehind(ResidentObject resident) {
        if (awaitedHold != resident) {
            awaitedHold = resident;
            startWaitClock(loop().nanoTime());
        }
        upcalls.mayDeadlock(this);
        return resident.sleep(this);
    }

    public void stopSleepingBehind() {
        awaitedHold = null;
    }

    // Its death

    /** Declares the thread dead, unless it is already. Under the lock. */
    public void kill(String reason) {
        upcalls.kill(this, reason);
    }

    public @Nullable Death death() {
        return death;
    }

    @Override
    public boolean isDead() {
        return death != null;
    }

    public void checkAlive() {
        Death dead = death;
        if (dead != null) {
            throw dead.failure(this);
        }
    }
}
