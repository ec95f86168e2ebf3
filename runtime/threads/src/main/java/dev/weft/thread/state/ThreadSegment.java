package dev.weft.thread.state;

import dev.weft.ThreadFailedError;
import dev.weft.loop.Loop;
import dev.weft.loop.SocketWaits;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.head.InterruptLog;
import dev.weft.thread.head.OpenCalls;
import dev.weft.thread.head.Outcall;
import dev.weft.thread.head.Progress;
import dev.weft.thread.head.ReportTrail;
import dev.weft.thread.head.Voucher;
import dev.weft.thread.jvm.OutOfMemory;
import dev.weft.thread.jvm.StackUse;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Deps;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of one logical thread that is on one member: its frames there, the monitors that it holds there, and the one
 * Java thread that runs them all. A call that comes back to this member runs on that same Java thread, on top of the
 * call that led to it.
 *
 * <p>The segment blocks in one way, {@link #await}. It has three kinds of state, each in one field: where its head is
 * ({@link Head}), what its Java thread waits for ({@link Wait}), and whether it is dead ({@link #death}), which is for
 * ever. {@link Activity} says how it keeps out of an object that another thread is saving.
 *
 * <p>Fields are guarded by the loop lock unless they say otherwise.
 */
public final class ThreadSegment implements Loop.Gate, SocketWaits.Waiter, LocalMember.Sleeper {

    /**
     * Where the thread's <em>head</em> is: the place where it runs. A thread has one head, so one of its segments at
     * most is HERE. Only that one raises an interrupt.
     *
     * <pre>
     * BEHIND -> HERE     the thread begins here, or a call arrives
     * HERE   -> AHEAD    it calls another member, or a callback returns to that call
     * AHEAD  -> HERE     that call returns, or calls back
     * HERE   -> BEHIND   the outermost call here returns. The segment stays only if it holds a monitor or a lock
     * </pre>
     */
    private enum Head {
        BEHIND,
        HERE,
        AHEAD
    }

    /**
     * What the Java thread waits for.
     *
     * <pre>
     * NOTHING -> STEP -> NOTHING     a step of {@link #await} is not done, and then is
     * NOTHING -> SOCKET -> NOTHING   the application's code blocks on a socket
     * NOTHING -> LOCK -> NOTHING     it queues for a private lock, where only its death may interrupt it
     * NOTHING -> JDK -> NOTHING      it is in a wait that no interrupt ends, but for that of its death in a discarded object
     * </pre>
     */
    private enum Wait {
        NOTHING,
        STEP,
        SOCKET,
        LOCK,
        JDK
    }

    final LocalMember local;
    public final Upcalls upcalls;
    public final ThreadId id;

    public final OpenCalls calls = new OpenCalls();
    public final MonitorUse monitors = new MonitorUse();
    public final StackUse stack = new StackUse();
    AppLocks locks = AppLocks.NONE;
    InterruptLog interrupts = InterruptLog.NONE;

    private Head head = Head.BEHIND;
    private Wait waiting = Wait.NOTHING;

    /** Set at the origin only. */
    @Nullable
    Lifetime lifetime;

    /** Null while the segment only holds monitors for a block that runs elsewhere. */
    @Nullable
    Thread thread;

    /** The whole chain while the head is here, and otherwise a prefix of it. */
    CallChain callChain;

    /** The innermost frame here. Written by the segment's own thread, under the lock. */
    @Nullable
    Frame frame;

    /** The object whose state the segment is loading here, if any. Own thread only. */
    @Nullable
    ResidentObject loadingHere;

    /** How many encodings and restorings of state the thread is inside. Own thread only. */
    int snapshots;

    /** Whether the head is inside the loading of some object, on any member. */
    boolean insideLoad;

    /** Whether the thread has asked for its own handle, on any member. It travels with the head. */
    private boolean named;

    public final Progress progress;
    public final Voucher voucher;

    /** Its thread is in {@link #holdAtPoll}. Own thread only. */
    private boolean atPoll;

    /** Its thread runs an observer's code, which must not see it; see {@code Threads.aside}. Own thread only. */
    boolean aside;

    /** The head has come back from a call in which it was interrupted. It only steers the scheduler. */
    private boolean hurried;

    /** The unsaved records that the thread has made, seen or followed. */
    Deps deps = Deps.NONE;

    /** Set while the segment is parked until some records are saved. */
    @Nullable
    SaveWait saveWait;

    public final ReportTrail trail = new ReportTrail();

    /** What its Java thread is to run before its next step; see {@link #ask}. */
    private @Nullable Runnable question;

    /** Null while the thread is alive, as far as this member knows. */
    volatile @Nullable Death death;

    /** The interrupt status, while it is taken off the Java thread so that the thread can park. */
    private boolean interrupted;

    // Only Activity and FrameSet write these. Activity gives their meaning and their invariants.

    volatile @Nullable ResidentObject activeIn;
    boolean suspended;
    volatile boolean mounted;
    volatile boolean keptOut;

    @Nullable
    ThreadSegment nextActive;

    @Nullable
    ThreadSegment previousActive;

    ThreadSegment(LocalMember local, Upcalls upcalls, ThreadId id, CallChain callChain) {
        this.local = local;
        this.upcalls = upcalls;
        this.id = id;
        this.callChain = callChain;
        this.progress = new Progress(local.loop.heldNanos());
        this.voucher = new Voucher(local.loop.heldNanos());
    }

    // Its member

    public Loop loop() {
        return local.loop;
    }

    /** The incarnation that it is on. */
    public long member() {
        return local.self;
    }

    public boolean isOn(LocalMember member) {
        return local == member;
    }

    /** Needs no lock. */
    public boolean hasLeaseLapsed() {
        return local.hasLeaseLapsed();
    }

    // Its Java thread and its head

    /** Makes this member the thread's origin. */
    public void beginHere(Lifetime begun) {
        lifetime = begun;
        head = Head.HERE;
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
        if (running != null
                && (lifetime == null || !lifetime.ordinary)
                && running.getName().isEmpty()) {
            running.setName("weft-" + id);
        }
    }

    /** Whether this is the origin of a thread that the runtime started, which does not outlive its failure. */
    public boolean isStarted() {
        return lifetime != null && !lifetime.ordinary;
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
                || callChain.size() > 0
                || (locks.anchors().length > 0
                        && (dead == null || (!dead.thrown && thread != null && thread.isAlive())));
    }

    public boolean hasHead() {
        return head == Head.HERE;
    }

    /** A call has come from that member. {@link #headArrives} follows. */
    public void receive(long from, Call call) {
        callChain = call.callChain();
        calls.receive(from, call, local.loop.heldNanos());
    }

    /** The head is about to leave in a call. The call chain then names this member. */
    public Outcall pushOutcall(long target, boolean entersMonitor) {
        int before = callChain.size();
        if (!callChain.names(local.self)) {
            callChain.push(local.self, 0);
        }
        return calls.push(target, callChain.size(), before, entersMonitor);
    }

    public void headLeaves() {
        head = calls.outcall() == null ? Head.BEHIND : Head.AHEAD;
        locks.updateAnchors(local.self, local.monitorNames);
    }

    public void headArrives(Baggage baggage, boolean returning) {
        head = Head.HERE;
        hurried = returning && !Arrays.equals(interrupts.raised(), baggage.raised());
        deps = baggage.deps();
        insideLoad = baggage.loading();
        if (baggage.named()) {
            markNamed();
        }
        monitors.contended = baggage.contended();
        calls.setContext(baggage.context());
        if (baggage.raised().length > 0) {
            ownInterrupts().arrive(baggage.raised());
        }
        if (baggage.anchors().length > 0 || locks != AppLocks.NONE) {
            ownLocks().arrive(baggage.anchors());
        }
    }

    /** For the segment's own thread, at the start and the end of a load. */
    public void setLoading(@Nullable ResidentObject here, boolean anywhere) {
        loadingHere = here;
        insideLoad = anywhere;
    }

    /** See {@link Lifetime#markNamed}. For whoever has the head. */
    public void markNamed() {
        named = true;
        if (lifetime != null) {
            lifetime.markNamed();
        }
    }

    public boolean isNamed() {
        return named;
    }

    public void setAside(boolean hidden) {
        aside = hidden;
    }

    /** The thread enters the runtime. Throws {@link StackOverflowError} if it is recursing without end. */
    public void checkStack() {
        stack.step(mounted, frame == null);
    }

    // Waiting in the runtime

    /**
     * Runs the step under the lock, while the lease and the voucher run, until it gives true; parks between tries. Whoever changes
     * what the step looks at calls {@link #wake}. Interrupts do not end the wait, and are not lost. Before each try the
     * segment exchanges dependencies with the object of its innermost frame, which it may be about to run in.
     *
     * @throws ThreadFailedError if the thread is dead
     */
    public void await(BooleanSupplier step) {
        parkUntil(step, true);
    }

    /** One try of {@link #await}. After a false one, the thread must {@link #park} and try again. */
    public boolean attempt(BooleanSupplier step) {
        return tryStep(step, true);
    }

    public void park() {
        stack.parked();
        LockSupport.park(this);
    }

    /** As {@link #await}, whether or not the thread is alive and the lease runs. */
    public void block(BooleanSupplier step) {
        parkUntil(step, false);
    }

    /** Waits that long, whatever interrupts come. */
    public void pause(long nanos) {
        long until = local.loop.nanoTime() + nanos;
        await(() -> wakeAt(until));
    }

    /** A step that gives true from that time on. */
    public boolean wakeAt(long untilNanos) {
        long left = untilNanos - local.loop.nanoTime();
        if (left > 0) {
            local.loop.schedule(left, this::wake);
        }
        return left <= 0;
    }

    /** Has the segment woken when this member's circumstances change. The wait counts towards the call's deadline. */
    public void stall() {
        local.retryLater(this);
        progress.stall(local.loop.nanoTime());
    }

    /** The segment waits for the shard. If that is out of service, the thread's origin is told. */
    public void waitsFor(int shard) {
        upcalls.waitsFor(this, shard);
    }

    @Override
    public void wake() {
        Thread parked = isBlocked() ? thread : null;
        if (parked != null && lifetime != null && lifetime.ordinary) {
            local.loop.wakeOutsiders(() -> LockSupport.unpark(parked));
        } else {
            LockSupport.unpark(parked);
        }
    }

    /** If its Java thread is parked in the runtime, has it run this under the lock, for what only that thread can tell. */
    public void ask(Runnable asked) {
        if (isBlocked()) {
            Runnable earlier = question;
            question = earlier == null
                    ? asked
                    : () -> {
                        earlier.run();
                        asked.run();
                    };
            wake();
        }
    }

    private void answer() {
        Runnable asked = question;
        if (asked != null) {
            question = null;
            asked.run();
        }
    }

    public boolean isBlocked() {
        return waiting == Wait.STEP;
    }

    private void parkUntil(BooleanSupplier step, boolean alive) {
        while (!tryStep(step, alive)) {
            park();
        }
    }

    private boolean tryStep(BooleanSupplier step, boolean alive) {
        boolean done = tryLocked(step, alive);
        if (done) {
            awaitSaver();
        }
        return done;
    }

    private boolean tryLocked(BooleanSupplier step, boolean alive) {
        try (var _ = local.loop.lock()) {
            boolean done = true;
            try {
                if (isBlocked()) {
                    collectInterrupt();
                    answer();
                }
                done = (!alive || mayRun()) && step.getAsBoolean();
                return done;
            } catch (OutOfMemoryError e) {
                OutOfMemory.inRuntime(e);
                throw e;
            } finally {
                waiting = done ? Wait.NOTHING : Wait.STEP;
                if (hasHead()) {
                    upcalls.stepped(this);
                }
                Activity.update(this);
                if (done && interrupted) {
                    interrupted = false;
                    Thread.currentThread().interrupt();
                }
            }
        }
    }

    /** Waits until the thread may run. If it dies meanwhile, its next poll or call throws the error. */
    private void hold() {
        try {
            await(() -> true);
        } catch (ThreadFailedError _) {
            Objects.requireNonNull(death).postponeError();
        }
    }

    /** The same at a poll, where an interrupt ends the wait for a voucher. */
    public void holdAtPoll() {
        atPoll = true;
        try {
            hold();
        } finally {
            atPoll = false;
        }
    }

    /** An interrupted thread may pass a poll, and take back the monitor that it has waited on. */
    private boolean needsVoucher() {
        return (atPoll || monitors.released() != null) ? voucher.holdsAtPolls() : voucher.hasLapsed();
    }

    private boolean mayRun() {
        checkAlive();
        upcalls.expireVouchers();
        if (needsVoucher()) {
            return false;
        }
        if (local.membership.leasedAt(local.loop.heldNanos())) {
            return frame == null || frame.savesElsewhere > 0 || upcalls.mayResume(frame);
        }
        stall();
        return false;
    }

    // Its interrupt status

    public void interruptJavaThread() {
        voucher.interruptRaised();
        if (waitsForLock()) {
            interrupted = true;
            return;
        }
        Thread running = Objects.requireNonNull(thread);
        running.interrupt();
        local.loop.hurry(running);
    }

    public boolean isInterrupted() {
        return interrupted || Objects.requireNonNull(thread).isInterrupted();
    }

    public boolean clearInterrupt() {
        boolean was = Thread.interrupted() || interrupted;
        interrupted = false;
        return was;
    }

    /** A flag that appears while the head is elsewhere was set by {@code Thread.interrupt()}, and must follow it. */
    private void collectInterrupt() {
        if (Thread.interrupted()) {
            if (hasHead() || death != null) {
                interrupted = true;
            } else {
                upcalls.interruptHead(this);
            }
        }
    }

    /** Its interrupts, to add to. */
    public InterruptLog ownInterrupts() {
        if (interrupts == InterruptLog.NONE) {
            interrupts = new InterruptLog();
        }
        return interrupts;
    }

    @Override
    public void beginSocketWait() {
        beginWait(Wait.SOCKET);
    }

    @Override
    public void endSocketWait() {
        endWait();
    }

    /** Until {@link #endWait}, interrupts are kept for the thread, since each would cost it its place in the lock's queue. */
    public void beginLockWait() {
        beginWait(Wait.LOCK);
    }

    /** As {@link #beginLockWait}. */
    public void beginUninterruptibleWait() {
        beginWait(Wait.JDK);
    }

    private void beginWait(Wait wait) {
        try (var _ = local.loop.lock()) {
            waiting = wait;
            interrupted |= Thread.interrupted();
        }
    }

    public void endWait() {
        try (var _ = local.loop.lock()) {
            waiting = Wait.NOTHING;
            if (clearInterrupt()) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** Whether interrupts are kept for it until {@link #endWait}. */
    public boolean waitsForLock() {
        return waiting == Wait.LOCK ? death == null : waiting == Wait.JDK && (death == null || !isInDiscarded());
    }

    private boolean isInDiscarded() {
        for (Frame next = frame; next != null; next = next.outer) {
            if (next.resident.isDiscarded()) {
                return true;
            }
        }
        return false;
    }

    public boolean waitsOnSocket() {
        return waiting == Wait.SOCKET;
    }

    // Its frames, monitors and locks

    /** The object, if the innermost frame is in it. An operation on that needs no route. */
    public @Nullable ResidentObject innermost(Ref ref) {
        return frame != null && frame.resident.ref.equals(ref) ? frame.resident : null;
    }

    void setFrame(@Nullable Frame top) {
        if (frame != null) {
            frame.running = null;
        }
        frame = top;
        if (top != null) {
            top.running = thread;
        }
        Activity.update(this);
    }

    /** The monitor's name in the call chain. */
    @SuppressWarnings("ReferenceEquality") // only a short cut
    public long monitorName(Ref ref) {
        ResidentObject own = frame == null ? null : frame.resident;
        return own != null && own.ref == ref ? monitorName(own) : local.monitorNames.of(ref);
    }

    public long monitorName(ResidentObject resident) {
        return resident.monitorName(local.monitorNames);
    }

    /** The incarnation on which the thread holds the monitor, or 0. */
    public long holdingMember(Ref ref) {
        return callChain.size() == 0 ? 0 : callChain.holder(monitorName(ref));
    }

    /** Leaves a hold, and the entry that a remote block made for this member when it took the monitor. */
    public void popHold(Ref ref) {
        callChain.pop(monitorName(ref));
        int top = callChain.size() - 1;
        if (top >= (calls.outcall() == null ? 0 : calls.outcall().chainSize)
                && callChain.member(top) == local.self
                && callChain.monitor(top) == 0) {
            callChain.truncate(top);
        }
    }

    /** Its application locks, to add to. */
    public AppLocks ownLocks() {
        if (locks == AppLocks.NONE) {
            locks = new AppLocks();
        }
        return locks;
    }

    // Its dependencies

    /** Comes before application code goes on after anything that may have brought the segment new dependencies. */
    public void resume() {
        if (frame == null
                ? !deps.isEmpty()
                : deps != frame.resident.deps()
                        || (frame.resident.isExposed()
                                && (!deps.isEmpty() || frame.resident.loan().isBorrowed()))) {
            await(() -> frame != null || upcalls.allSaved(this));
        }
        awaitSaver(); // a saver may have begun while the segment was in another object
    }

    /** The thread has made, seen or followed these records. */
    public void dependOn(Deps records) {
        deps = deps.union(records);
    }

    /** What it leaves out must be saved. */
    public void setDeps(Deps records) {
        deps = records;
    }

    /**
     * Whether the runtime stands between the head and the outside, so that the head can take on unsaved records while it
     * runs. Exposed code cannot, and neither can the thread's own, outside all shared objects.
     */
    public boolean canInherit() {
        return frame == null ? lifetime == null : !frame.resident.isExposed();
    }

    /** An interrupt has brought its sender's unsaved records. */
    public void inherit(Deps records) {
        dependOn(records);
        if (activeIn != null) {
            activeIn.addRunningDeps(records);
        }
    }

    public void beginSaveWait(SaveWait wait) {
        saveWait = wait;
    }

    public void endSaveWait() {
        saveWait = null;
    }

    // The scheduler, and the savers of its object

    /**
     * Comes before a change. Waits while the voucher has lapsed, or another thread has frozen the object that this one runs
     * in. Returns whether it had to.
     */
    public boolean keepOut() {
        if (voucher.hasLapsed() && death == null && snapshots == 0) {
            hold();
            return true;
        }
        return Activity.keepOut(this);
    }

    /** As {@link #keepOut}, where no change follows yet. */
    public void awaitSaver() {
        Activity.keepOut(this);
    }

    /** Whether another thread is reading or restoring the whole state of the object that this one runs in. */
    public boolean mustKeepOut() {
        return Activity.mustKeepOut(this);
    }

    @Override
    public boolean tryMount() {
        return Activity.tryMount(this);
    }

    @Override
    public void unmounted() {
        Activity.unmounted(this);
    }

    /** A saver that yields would otherwise keep its object frozen for a whole trip through the ready queue. */
    @Override
    public boolean isUrgent() {
        return monitors.contended > 0 || snapshots > 0;
    }

    @Override
    public boolean takeHurry() {
        boolean was = hurried;
        hurried = false;
        return was;
    }

    // Its death

    /** Declares the thread dead, unless it is already. Under the lock. */
    public void kill(String reason) {
        upcalls.kill(this, reason);
    }

    /** Only for the protocol behind {@link #kill}. A death is for ever. */
    public Death markDead(String reason) {
        Death dead = new Death(reason, local.loop.nanoTime());
        death = dead;
        return dead;
    }

    @Override
    public boolean isDead() {
        return death != null;
    }

    public void checkAlive() {
        Death dead = death;
        if (dead != null) {
            throw failure(dead);
        }
    }

    @Override
    public boolean mustStop() {
        Death dead = death;
        return dead != null
                && dead.skipsHandlers(local.loop.nanoTime())
                && Thread.currentThread().isInterrupted();
    }

    /** Wakes a dead thread that sleeps or blocks in the application's code. Only an interrupt can. */
    public void wakeWithInterrupt(Death dead) {
        dead.interruptedToWake = true;
        interruptJavaThread();
    }

    /** The application must not see that interrupt. For the segment's own thread, under the lock. */
    public void takeBackWakingInterrupt(Death dead) {
        if (dead.interruptedToWake) {
            dead.interruptedToWake = false;
            clearInterrupt();
        }
    }

    /** For the segment's own thread to throw. */
    public ThreadFailedError failure(Death dead) {
        boolean retried;
        try (var _ = local.loop.lock()) {
            retried = dead.thrown && isStarted() && !isInside();
            dead.thrown = true;
            takeBackWakingInterrupt(dead);
        }
        if (dead.error != null && !retried) {
            return dead.error;
        }
        String advice = retried ? ". A thread from Weft.start stays dead: to retry, start a new one." : "";
        dead.error = new ThreadFailedError(describe(dead) + advice);
        return dead.error;
    }

    public String describe(Death dead) {
        return "thread " + id + " failed: " + dead.reason;
    }

    // What other packages may read. The fields' comments say what each means.

    public AppLocks locks() {
        return locks;
    }

    public InterruptLog interrupts() {
        return interrupts;
    }

    public @Nullable Lifetime lifetime() {
        return lifetime;
    }

    public @Nullable Thread thread() {
        return thread;
    }

    public CallChain callChain() {
        return callChain;
    }

    public @Nullable Frame frame() {
        return frame;
    }

    public @Nullable ResidentObject loadingHere() {
        return loadingHere;
    }

    public int snapshots() {
        return snapshots;
    }

    public boolean isInsideLoad() {
        return insideLoad;
    }

    public boolean isAside() {
        return aside;
    }

    public Deps deps() {
        return deps;
    }

    public @Nullable SaveWait saveWait() {
        return saveWait;
    }

    public @Nullable Death death() {
        return death;
    }

    /** Whether this is the origin of a failed thread, and must not tell of that yet. */
    public boolean isDeathUntold() {
        Death dead = death;
        return dead != null && dead.isUntold();
    }

    public @Nullable ResidentObject activeIn() {
        return activeIn;
    }

    public @Nullable ThreadSegment nextActive() {
        return nextActive;
    }
}
