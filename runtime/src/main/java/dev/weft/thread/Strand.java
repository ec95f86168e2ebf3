package dev.weft.thread;

import dev.weft.ThreadFailedError;
import dev.weft.loop.Loop;
import dev.weft.loop.SocketWaits;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One logical thread's presence on one member: its frames, its holds, and the one Java thread that runs them all, so
 * that a callback runs on top of the call that led to it. Fields are guarded by the loop lock unless they say otherwise.
 */
final class Strand implements Loop.Gate, SocketWaits.Waiter, Site.Sleeper {

    /**
     * Where the thread's <em>head</em> is: the place where it runs. A thread has one head, so one of its strands at most is
     * HERE. Only that one raises an interrupt.
     *
     * <pre>
     * BEHIND -> HERE     the thread begins here, or a call arrives
     * HERE   -> AHEAD    it calls another member, or a callback returns to that call
     * AHEAD  -> HERE     that call returns, or calls back
     * HERE   -> BEHIND   the outermost call here returns. The strand stays only if it holds a monitor or a lock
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
     * </pre>
     */
    private enum Wait {
        NOTHING,
        STEP,
        SOCKET
    }

    final Site site;
    final Upcalls upcalls;
    final ThreadId id;

    final OpenCalls calls = new OpenCalls();
    final MonitorUse monitors = new MonitorUse();
    final StackUse stack = new StackUse();
    AppLocks locks = AppLocks.NONE;
    InterruptLog interrupts = InterruptLog.NONE;

    private Head head = Head.BEHIND;
    private Wait waiting = Wait.NOTHING;

    /** Set at the origin only. */
    @Nullable
    Life life;

    /** Null while the strand only holds monitors for a block that runs elsewhere. */
    @Nullable
    Thread thread;

    Footprint footprint;

    /** Written by the strand's own thread, under the lock. */
    @Nullable
    Frame frame;

    /** The object whose state the strand is loading here, if any. Own thread only. */
    @Nullable
    Cell filling;

    /** How many encodings and restorings of state the thread is inside. Own thread only. */
    int snapshots;

    /** Whether the head is inside the loading of some object, on any member. */
    boolean loading;

    final Progress progress;

    /** Its thread runs an observer's code, which must not see it; see {@link Threads#aside}. Own thread only. */
    boolean aside;

    /** The head has come back from a call in which it was interrupted. It only steers the scheduler. */
    private boolean hurried;

    /** See {@link Causality}. */
    Deps deps = Deps.NONE;

    /** Set while the strand is parked until some records are saved. */
    @Nullable
    SaveWait vigil;

    /** The unsaved records that interrupts have brought, until {@link #inherit}. */
    volatile Deps inherited = Deps.NONE;

    final ReportTrail trail = new ReportTrail();

    volatile @Nullable Death death;

    /** The cell whose code the strand may be running: that of its innermost frame, unless it is blocked or saves another. */
    volatile @Nullable Cell activeIn;

    @Nullable
    Strand nextActive;

    @Nullable
    Strand previousActive;

    /** It is active, but off its carrier and out of that list; see {@link FrameSet#suspend}. */
    boolean suspended;

    volatile boolean mounted;

    /** Its thread waits in {@link #keepOut}. */
    volatile boolean keptOut;

    /** The interrupt status, while it is taken off the Java thread so that the thread can park. */
    private boolean interrupted;

    Strand(Site site, Upcalls upcalls, ThreadId id, Footprint footprint) {
        this.site = site;
        this.upcalls = upcalls;
        this.id = id;
        this.footprint = footprint;
        this.progress = new Progress(site.loop.heldNanos());
    }

    // Its Java thread and its head

    /** Makes this member the thread's origin. */
    void beginHere(Life begun) {
        life = begun;
        head = Head.HERE;
    }

    void attachThread(Thread runner) {
        thread = runner;
    }

    void detachThread() {
        thread = null;
    }

    boolean hasHead() {
        return head == Head.HERE;
    }

    /** A call has come from that member. {@link #headArrives} follows. */
    void receive(long from, Message.Call call) {
        footprint = call.footprint();
        calls.receive(from, call, site.loop.heldNanos());
    }

    /** The head is about to leave in a call. The footprint then names this member. */
    Outcall pushOutcall(long target, boolean entersMonitor) {
        int before = footprint.size();
        if (!footprint.names(site.self)) {
            footprint.push(site.self, 0);
        }
        return calls.push(target, footprint.size(), before, entersMonitor);
    }

    void headLeaves() {
        head = calls.outcall == null ? Head.BEHIND : Head.AHEAD;
        inherit();
        locks.updateAnchors(site.self, site.monitorNames);
    }

    void headArrives(Baggage baggage, boolean returning) {
        head = Head.HERE;
        hurried = returning && !Arrays.equals(interrupts.raised(), baggage.raised());
        deps = baggage.deps();
        loading = baggage.loading();
        monitors.contended = baggage.contended();
        calls.setContext(baggage.context());
        if (baggage.raised().length > 0) {
            ownInterrupts().arrive(baggage.raised());
        }
        if (baggage.anchors().length > 0 || locks != AppLocks.NONE) {
            ownLocks().arrive(baggage.anchors());
        }
    }

    /** Its interrupts, to add to. */
    InterruptLog ownInterrupts() {
        if (interrupts == InterruptLog.NONE) {
            interrupts = new InterruptLog();
        }
        return interrupts;
    }

    /** Its application locks, to add to. */
    AppLocks ownLocks() {
        if (locks == AppLocks.NONE) {
            locks = new AppLocks();
        }
        return locks;
    }

    /** For the strand's own thread, at the start and the end of a load. */
    void setLoading(@Nullable Cell here, boolean anywhere) {
        filling = here;
        loading = anywhere;
    }

    void setAside(boolean hidden) {
        aside = hidden;
    }

    /** The thread enters the runtime. Throws {@link StackOverflowError} if it is recursing without end. */
    void step() {
        stack.step(mounted, frame == null);
    }

    /** Takes it out of the queue or the waiters of a monitor, if it is in one. */
    void leaveLine() {
        if (monitors.awaited != null) {
            monitors.awaited.move(this, Monitor.Place.NONE);
            monitors.awaited = null;
        }
    }

    // Waiting in the runtime

    /**
     * Runs the step under the lock, while the lease runs, until it gives true; parks between tries. Whoever changes what
     * the step looks at calls {@link #wake}. Interrupts do not end the wait, and are not lost. Before each try
     * the strand meets the object of its innermost frame, which it may be about to run in.
     *
     * @throws ThreadFailedError if the thread is dead
     */
    void await(BooleanSupplier step) {
        parkUntil(step, true);
    }

    /** One try of {@link #await}. After a false one, the thread must {@link #park} and try again. */
    boolean attempt(BooleanSupplier step) {
        return tryStep(step, true);
    }

    void park() {
        stack.parked();
        LockSupport.park(this);
    }

    private boolean mayRun() {
        checkAlive();
        if (site.membership.leasedAt(site.loop.heldNanos())) {
            return frame == null || frame.savesElsewhere > 0 || upcalls.mayResume(frame);
        }
        stall();
        return false;
    }

    /** Comes before application code goes on after anything that may have brought the strand new dependencies. */
    void resume() {
        if (frame == null
                ? !deps.isEmpty()
                : deps != frame.cell.seen || (frame.cell.exposed && (!deps.isEmpty() || frame.cell.borrowed))) {
            await(() -> frame != null || upcalls.settle(this));
        }
        keepOut(); // a saver may have begun while the strand was in another object
    }

    /** As {@link #await}, whether or not the thread is alive and the lease runs. */
    void block(BooleanSupplier step) {
        parkUntil(step, false);
    }

    private void parkUntil(BooleanSupplier step, boolean alive) {
        while (!tryStep(step, alive)) {
            park();
        }
    }

    private boolean tryStep(BooleanSupplier step, boolean alive) {
        boolean done = tryLocked(step, alive);
        if (done) {
            keepOut();
        }
        return done;
    }

    /** Waits while another thread has frozen the object that this one runs in. Returns whether it had to. */
    boolean keepOut() {
        boolean waited = false;
        // Publish, then look again: a freezer that has seen the flag must not find the thread running on.
        while (mustKeepOut()) {
            keptOut = true;
            do {
                Thread.yield();
            } while (mustKeepOut());
            keptOut = false;
            waited = true;
        }
        return waited;
    }

    private boolean tryLocked(BooleanSupplier step, boolean alive) {
        try (var _ = site.loop.lock()) {
            boolean done = true;
            try {
                if (isBlocked()) {
                    collectInterrupt();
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
                updateActivity();
                if (done && interrupted) {
                    interrupted = false;
                    Thread.currentThread().interrupt();
                }
            }
        }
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

    boolean isInterrupted() {
        return interrupted || Objects.requireNonNull(thread).isInterrupted();
    }

    @Override
    public void beginSocketWait() {
        try (var _ = site.loop.lock()) {
            waiting = Wait.SOCKET;
            interrupted |= Thread.interrupted();
        }
    }

    @Override
    public void endSocketWait() {
        try (var _ = site.loop.lock()) {
            waiting = Wait.NOTHING;
            if (clearInterrupt()) {
                Thread.currentThread().interrupt();
            }
        }
    }

    @Override
    public boolean isDead() {
        return death != null;
    }

    @Override
    public boolean mustStop() {
        Death dead = death;
        return dead != null
                && dead.skipsHandlers(site.loop.nanoTime())
                && Thread.currentThread().isInterrupted();
    }

    boolean clearInterrupt() {
        boolean was = Thread.interrupted() || interrupted;
        interrupted = false;
        return was;
    }

    @Override
    public void wake() {
        Thread parked = isBlocked() ? thread : null;
        if (parked != null && life != null && life.ordinary) {
            site.loop.wakeOutsiders(() -> LockSupport.unpark(parked));
        } else {
            LockSupport.unpark(parked);
        }
    }

    /** The monitor's name in the footprint. */
    @SuppressWarnings("ReferenceEquality") // only a short cut
    long nameOf(Ref ref) {
        Cell own = frame == null ? null : frame.cell;
        return own != null && own.ref == ref ? nameOf(own) : site.monitorNames.of(ref);
    }

    long nameOf(Cell cell) {
        if (cell.name == 0) {
            cell.name = site.monitorNames.of(cell.ref);
        }
        return cell.name;
    }

    /** The incarnation on which the thread holds the monitor, or 0. */
    long holder(Ref ref) {
        return footprint.size() == 0 ? 0 : footprint.holder(nameOf(ref));
    }

    /** Leaves a hold, and the entry that a remote block made for this member when it took the monitor. */
    void popHold(Ref ref) {
        footprint.pop(nameOf(ref));
        int top = footprint.size() - 1;
        if (top >= (calls.outcall == null ? 0 : calls.outcall.footprint)
                && footprint.member(top) == site.self
                && footprint.monitor(top) == 0) {
            footprint.truncate(top);
        }
    }

    /** Whether this is the origin of a thread that the runtime started, which does not outlive its failure. */
    boolean isStarted() {
        return life != null && !life.ordinary;
    }

    boolean isBlocked() {
        return waiting == Wait.STEP;
    }

    boolean waitsOnSocket() {
        return waiting == Wait.SOCKET;
    }

    /** Waits that long, whatever interrupts come. */
    void pause(long nanos) {
        long until = site.loop.nanoTime() + nanos;
        await(() -> wakeAt(until));
    }

    /** A step that gives true from that time on. */
    boolean wakeAt(long untilNanos) {
        long left = untilNanos - site.loop.nanoTime();
        if (left > 0) {
            site.loop.schedule(left, this::wake);
        }
        return left <= 0;
    }

    /** Has the strand woken when this member's circumstances change. The wait counts towards the call's deadline. */
    void stall() {
        site.retryLater(this);
        progress.stall(site.loop.nanoTime());
    }

    /** The strand waits for the shard. If that is out of service, the thread's origin is told. */
    void waitsFor(int shard) {
        upcalls.waitsFor(this, shard);
    }

    /** Declares the thread dead, unless it is already. Under the lock. */
    void kill(String reason) {
        upcalls.kill(this, reason);
    }

    /**
     * Makes its interrupters' unsaved records its own, before it writes, leaves this member or ends. Until then they hold
     * up nothing, so the interrupt has its effects at once. Returns whether there were any.
     */
    boolean inherit() {
        if (inherited.isEmpty()) {
            return false;
        }
        try (var _ = site.loop.lock()) {
            deps = deps.union(inherited);
            inherited = Deps.NONE;
            return true;
        }
    }

    /** An interrupt has brought its sender's unsaved records. */
    void inheritLater(Deps records) {
        inherited = inherited.union(records);
        for (Frame open = records.isEmpty() ? null : frame; open != null; open = open.outer) {
            open.cell.hasHeirs = true;
        }
    }

    /** The thread has made, seen or followed these records. */
    void dependOn(Deps records) {
        deps = deps.union(records);
    }

    /** What it leaves out must be saved. */
    void setDeps(Deps records) {
        deps = records;
    }

    void beginSaveWait(SaveWait wait) {
        vigil = wait;
    }

    void endSaveWait() {
        vigil = null;
    }

    /** Gives a Java thread of the runtime's the ID as its name, which logs show. Most never log, so it is done late. */
    void label() {
        Thread running = thread;
        if (running != null
                && (life == null || !life.ordinary)
                && running.getName().isEmpty()) {
            running.setName("weft-" + id);
        }
    }

    void raise() {
        Thread running = Objects.requireNonNull(thread);
        running.interrupt();
        site.loop.hurry(running);
    }

    /** The object's cell, if the innermost frame is in it. An operation on that needs no route. */
    @Nullable
    Cell innermost(Ref ref) {
        return frame != null && frame.cell.ref.equals(ref) ? frame.cell : null;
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

    void updateActivity() {
        Cell before = activeIn;
        Cell now = isBlocked() || frame == null || frame.savesElsewhere > 0 ? null : frame.cell;
        if (before != now) {
            if (before != null) {
                before.deactivate(this);
            }
            if (now != null) {
                now.activate(this);
            }
            activeIn = now;
        }
    }

    /** Whether another thread is reading or restoring the whole state of the object that this one runs in. */
    boolean mustKeepOut() {
        Cell cell = activeIn;
        Strand freezer = cell == null ? null : cell.frozenBy;
        return freezer != null && freezer != this;
    }

    @Override
    public boolean tryMount() {
        if (suspended) {
            if (mustKeepOut()) {
                return false;
            }
            try (var _ = site.loop.lock()) {
                Objects.requireNonNull(activeIn).frames.resume(this);
            }
        }
        // Publish, then look: the freezer does the same in the other order, so one of the two sees the other.
        mounted = true;
        if (mustKeepOut()) {
            unmounted();
            return false;
        }
        return true;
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

    @Override
    public void unmounted() {
        mounted = false;
        Cell cell = activeIn;
        if (cell != null) {
            try (var _ = site.loop.lock()) {
                if (cell.saver != this && Objects.requireNonNull(frame).hasNothingToSave()) {
                    cell.frames.suspend(this);
                }
            }
        }
    }

    /** Whether this member may still run code of the thread that is inside a shared call or monitor. */
    boolean isInside() {
        if (life == null) {
            return thread != null;
        }
        Death dead = death;
        // An application lock that is held between calls has no exit to wait for, but the thread must hear that it is
        // lost, unless it ends first.
        return frame != null
                || calls.outcall != null
                || footprint.size() > 0
                || (locks.anchors().length > 0
                        && (dead == null || (!dead.thrown && thread != null && thread.isAlive())));
    }

    // Its death

    /** Only for the protocol behind {@link #kill}. A death is for ever. */
    Death markDead(String reason) {
        Death dead = new Death(reason, site.loop.nanoTime());
        death = dead;
        return dead;
    }

    /** Wakes a dead thread that sleeps or blocks in the application's code. Only an interrupt can. */
    void wakeWithInterrupt(Death dead) {
        dead.kicked = true;
        raise();
    }

    /** The application must not see that interrupt. For the strand's own thread, under the lock. */
    void takeBackWakingInterrupt(Death dead) {
        if (dead.kicked) {
            dead.kicked = false;
            clearInterrupt();
        }
    }

    void checkAlive() {
        Death dead = death;
        if (dead != null) {
            throw failure(dead);
        }
    }

    /** For the strand's own thread to throw. */
    ThreadFailedError failure(Death dead) {
        boolean retried;
        try (var _ = site.loop.lock()) {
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

    String describe(Death dead) {
        return "thread " + id + " failed: " + dead.reason;
    }
}
