package dev.weft.thread.state;

import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.jvm.StackUse;
import dev.weft.thread.message.CallChain;
import org.jspecify.annotations.Nullable;

/**
 * The part of one logical thread that is on one member: its frames there, the monitors that it holds there, and the one
 * Java thread that runs them all. A call that comes back to this member runs on that same Java thread, on top of the
 * call that led to it.
 *
 * <p>This class says which thread that is, where it is, and whether it lives. Each other concern is in a file of its own. Every segment has
 * the layers {@link SegmentHead}, {@link SegmentParking}, {@link SegmentLease}, {@link SegmentInterrupts}, {@link SegmentDeps},
 * {@link SegmentLoading} and {@link SegmentActivity}.
 *
 * <p>Fields are guarded by the loop lock unless they say otherwise, here and in the layers.
 */
public final class ThreadSegment extends SegmentHead {
    final LocalMember local;
    public final Upcalls upcalls;
    public final ThreadId id;

    public final MonitorUse monitors = new MonitorUse();
    public final StackUse stack = new StackUse();

    /** Null while the segment only holds monitors for a block that runs elsewhere. */
    @Nullable
    Thread thread;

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
    }

    public void detachThread() {
        thread = null;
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
        stack.step(isMounted(), frame == null);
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

    public @Nullable Frame frame() {
        return frame;
    }

    void setFrame(@Nullable Frame top) {
        if (frame != null) {
            frame.running = null;
        }
        frame = top;
        if (top != null) {
            top.running = thread;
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
            return thread != null;
        }
        Death dead = death;
        // An application lock that is held between calls has no exit to wait for, but the thread must hear that it is
        // lost, unless it ends first.
        return frame != null
                || calls.outcall() != null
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
