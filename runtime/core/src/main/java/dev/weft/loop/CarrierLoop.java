package dev.weft.loop;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The real loop. Its work goes in batches:
 *
 * <ol>
 *   <li>poll the sockets, waiting there as its {@link Rhythm} says, and after a long batch write the answers at once;
 *   <li>run due timers and posted tasks, then the ready virtual threads, then the batch-end tasks, and repeat this step
 *       while threads are ready and the batch is young;
 *   <li>write each connection once;
 *   <li>wake the threads of other schedulers.
 * </ol>
 *
 * All but the ready threads is the loop's <b>turn</b>, which the leading carrier takes between them. The lead changes
 * only while a thread runs, so turns never overlap. A {@linkplain #glance glance} is a short turn in the middle of step 2.
 */
public final class CarrierLoop implements Loop, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CarrierLoop.class);

    /** Batches take this long only when cores are full, and then a second write costs little beside them. */
    private static final long LONG_BATCH_NANOS = 4_000_000;

    private static final int POSTED_PER_ROUND = 4_096;
    private static final long LONGEST_SLEEP_NANOS = TimeUnit.HOURS.toNanos(1);
    private static final Duration CLOSE_LIMIT = Duration.ofSeconds(5);

    /** In place of a time to sleep: the batch goes on. */
    private static final long BATCH_GOES_ON = -1;

    /** Something that is written once a batch is over. */
    public interface Output {
        /** Takes what is to be written, under the lock. */
        void collect();

        /** Follows in the same turn, without the lock. */
        void write();
    }

    private final Consumer<Throwable> onBug;
    private final LoopLock lock = new LoopLock();
    private final Scheduler scheduler = new Scheduler(this::takeTurn, this::glance, this::wake, lock, this::fail);
    private final Poller poller = new Poller(this::isIdle);
    private final Queue<Runnable> posted = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> outsiders = new ConcurrentLinkedQueue<>();
    private final @Nullable JdkWorkers jdkWorkers;
    private final Rhythm rhythm = new Rhythm(poller, scheduler, this::isIdle);
    private final TimerQueue timers = new TimerQueue();
    private final ArrayDeque<Runnable> batchEnd = new ArrayDeque<>();
    private final ArrayDeque<Runnable> urgentFlushes = new ArrayDeque<>();
    private final ArrayDeque<Output> outputs = new ArrayDeque<>();
    private final ArrayDeque<Output> collected = new ArrayDeque<>();
    private final AtomicBoolean failed = new AtomicBoolean();
    private final CountDownLatch ended = new CountDownLatch(1);

    /** Set under the lock, once nothing is left of a batch. While it is false, new work needs no wake-up. */
    private volatile boolean maySleep;

    private volatile boolean closing;

    /** No timer is due before this. Written under the lock. */
    private volatile long timersDueNanos = System.nanoTime();

    private long batchStartNanos = System.nanoTime();

    /** The batch began after {@link #close}, so it has all that was asked for before. */
    private boolean lastBatch;

    /** Whether the batch before this one was long. */
    private boolean wasLong;

    private CarrierLoop(Consumer<Throwable> onBug, @Nullable JdkWorkers jdkWorkers) {
        this.onBug = onBug;
        this.jdkWorkers = jdkWorkers;
    }

    /**
     * Starts a loop on daemon threads.
     *
     * @param onBug gets the first exception that escapes protocol code, after it is logged. The loop runs nothing more,
     *     since the protocols' state may be broken; a member halts its process here.
     */
    public static CarrierLoop start(Consumer<Throwable> onBug) {
        VirtualThreads.requireSupport();
        return new CarrierLoop(onBug, JdkWorkers.ifWanted()).started();
    }

    /** As {@link #start}, for a loop beside the member's own. It leaves the JDK's scheduler to that one. */
    public static CarrierLoop startBeside(Consumer<Throwable> onBug) {
        return new CarrierLoop(onBug, null).started();
    }

    private CarrierLoop started() {
        scheduler.start();
        return this;
    }

    @Override
    public Held lock() {
        return lock.acquire();
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long heldNanos() {
        return lock.heldNanos();
    }

    @Override
    public void execute(Runnable task) {
        posted.add(task);
        wake();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        long now = nanoTime();
        if (delayNanos < timersDueNanos - now) {
            timersDueNanos = now + Math.max(0, delayNanos);
            wake();
        }
        return timers.add(now, delayNanos, task);
    }

    /** Only the time of day is the same on every machine. If it is wrong or jumps, the beats merely move. */
    @Override
    public Timer scheduleChore(long delayNanos, Runnable task) {
        return schedule(Beats.stretch(TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()), delayNanos), task);
    }

    @Override
    public void scheduleFirst(Runnable task) {
        scheduler.keepRoundShort();
        schedule(0, task);
    }

    @Override
    public void atBatchEnd(Runnable task) {
        batchEnd.add(task);
        wake();
    }

    @Override
    public void wakeOutsiders(Runnable task) {
        outsiders.add(task);
        wake();
        if (ended.getCount() == 0) {
            runOutsiders();
        }
    }

    @Override
    public void sendUrgent(Runnable flush) {
        rhythm.expectUrgent(heldNanos());
        urgentFlushes.add(flush);
        if (rhythm.hasTimeToSpare()) {
            scheduler.glanceNow();
        }
        wake();
    }

    @Override
    public long paceNanos() {
        return rhythm.gapNanos();
    }

    @Override
    public Thread newThread(Runnable body, Gate gate) {
        return new Task(scheduler, body, gate).thread;
    }

    @Override
    public void submit(BooleanSupplier body, Gate gate) {
        scheduler.submit(body, gate);
    }

    @Override
    public void leaveLowCarrier() {
        scheduler.leaveLowCarrier();
    }

    @Override
    public boolean sliceUsed() {
        return scheduler.sliceUsed();
    }

    @Override
    public boolean isOverloaded() {
        return scheduler.backlog.isStanding();
    }

    @Override
    public void heldBack(long nanos) {
        scheduler.backlog.heldBack(nanos);
    }

    @Override
    public long takeQueuedNanos() {
        return scheduler.backlog.takeQueuedNanos();
    }

    @Override
    public Proc.Usage usage() {
        return scheduler.leaderOs().usage();
    }

    @Override
    public boolean isAwaitedBy(Thread waiter) {
        return lock.isAwaitedBy(waiter);
    }

    @Override
    public void hurry(Thread hurried) {
        scheduler.hurry(hurried);
    }

    /** The kernel's number of the thread that leads now. The loop must have taken a turn. */
    public int leaderId() {
        return scheduler.leaderOs().id();
    }

    /** Says whether the leader keeps to one core. Any thread may. */
    public void setBound(boolean isBound) {
        rhythm.setBound(isBound);
    }

    /** Where sockets register. */
    public Poller poller() {
        return poller;
    }

    /** Has the output written once, when the batch is over. The caller holds the lock. */
    public void afterBatch(Output output) {
        outputs.add(output);
        wake();
    }

    /** Runs protocol code from a socket's callback: under the lock, and as a bug if it throws. */
    public void runProtocol(Runnable code) {
        try (var _ = lock()) {
            guard(code);
        }
    }

    /**
     * Finishes the batch, closes every socket and stops the carriers. Threads that have not ended never run again.
     * Waits for that, unless the caller holds the lock.
     */
    @Override
    public void close() {
        closing = true;
        wake();
        if (!holdsLock() && !poller.isOwner()) {
            try {
                if (!ended.await(CLOSE_LIMIT.toNanos(), TimeUnit.NANOSECONDS)) {
                    LOG.warn("The loop did not stop within {} s", CLOSE_LIMIT.toSeconds());
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }

    boolean holdsLock() {
        return lock.isHeldByCurrentThread();
    }

    private void wake() {
        if (maySleep) {
            maySleep = false;
            poller.wake();
        }
    }

    /** The caller holds the lock, so the handler hears of a bug before anybody can see the state that it left. */
    private void guard(Runnable code) {
        try {
            if (!failed.get()) {
                code.run();
            }
        } catch (Throwable e) {
            fail(e);
        }
    }

    private void fail(Throwable thrown) {
        if (failed.compareAndSet(false, true)) {
            try {
                LOG.error("Weft's runtime failed, and stops rather than go on with broken state", thrown);
            } finally {
                wake();
                onBug.accept(thrown);
            }
        }
    }

    private boolean isIdle() {
        return maySleep
                && posted.isEmpty()
                && outsiders.isEmpty()
                && !scheduler.hasReady()
                && !closing
                && !failed.get();
    }

    /** Ends a round of the batch, or the whole batch, and begins the next. */
    private void takeTurn() {
        poller.own();
        try {
            rhythm.lookAgain();
            long sleepNanos = endRound();
            if (sleepNanos == BATCH_GOES_ON) {
                return;
            }
            endBatch();
            if (!lastBatch && !failed.get()) {
                beginBatch(sleepNanos);
                return;
            }
        } catch (Throwable e) {
            fail(e);
        }
        stop();
    }

    /**
     * Comes between two threads of a round, while threads that others queue behind come and go. It sends off those that have left, and takes in
     * those that have come. So their hops wait for only a part of a batch.
     */
    private void glance() {
        poller.own();
        try {
            try (var _ = lock()) {
                if (!urgentFlushes.isEmpty()) {
                    runUrgentFlushes();
                    collectOutputs();
                }
            }
            writeOutputs();
            if (!failed.get()) {
                rhythm.glance();
            }
        } catch (Throwable e) {
            fail(e);
        }
    }

    private void runUrgentFlushes() {
        for (Runnable task = urgentFlushes.poll(); task != null; task = urgentFlushes.poll()) {
            guard(task);
        }
    }

    private void stop() {
        try {
            poller.close();
        } finally {
            scheduler.stop();
            ended.countDown();
            runOutsiders();
            if (jdkWorkers != null) {
                jdkWorkers.restore();
            }
        }
    }

    private void runOutsiders() {
        for (Runnable task = outsiders.poll(); task != null; task = outsiders.poll()) {
            task.run();
        }
    }

    /** Returns how long the loop may sleep, or {@link #BATCH_GOES_ON}. */
    private long endRound() {
        try (var _ = lock()) {
            runBatchEndTasks();
            long now = nanoTime();
            if (!scheduler.isBatchOver(now) && !failed.get() && (scheduler.hasReady() || !posted.isEmpty())) {
                runDue(now);
                return BATCH_GOES_ON;
            }
            collectOutputs();
            wasLong = now - batchStartNanos > LONG_BATCH_NANOS;
            return prepareSleep(now);
        }
    }

    private void runBatchEndTasks() {
        runUrgentFlushes();
        for (Runnable task = batchEnd.poll(); task != null; task = batchEnd.poll()) {
            guard(task);
        }
    }

    private void collectOutputs() {
        for (Output output = outputs.poll(); output != null && !failed.get(); output = outputs.poll()) {
            output.collect();
            collected.add(output);
        }
    }

    private void writeOutputs() {
        for (Output output = collected.poll(); output != null; output = collected.poll()) {
            output.write();
        }
    }

    /** An interrupt is passed on or acknowledged as it is read, and would otherwise wait for the batch at each of its hops. */
    private void answerEarly() {
        try (var _ = lock()) {
            runBatchEndTasks();
            collectOutputs();
        }
        writeOutputs();
    }

    private void endBatch() {
        writeOutputs();
        runOutsiders();
        if (jdkWorkers != null) {
            jdkWorkers.fit(batchStartNanos, scheduler.leaderOs());
        }
    }

    private void beginBatch(long sleepNanos) {
        rhythm.awaitWork(batchStartNanos, sleepNanos);
        maySleep = false;
        lastBatch = closing;
        if (wasLong) {
            answerEarly();
        }
        long now = nanoTime();
        batchStartNanos = now;
        scheduler.beginBatch(now + rhythm.batchNanos());
        scheduler.backlog.batchBegins(now);
        if (now - timersDueNanos >= 0 || !posted.isEmpty()) {
            try (var _ = lock()) {
                runDue(now);
            }
        }
    }

    private void runDue(long now) {
        if (now - timersDueNanos >= 0) {
            guard(() -> timers.runDue(now));
        }
        for (int i = 0; i < POSTED_PER_ROUND && !posted.isEmpty(); i++) {
            guard(posted.remove());
        }
    }

    private long prepareSleep(long now) {
        scheduler.backlog.batchEnds();
        long untilTimer = Math.min(LONGEST_SLEEP_NANOS, timers.nanosUntilNext(now));
        timersDueNanos = now + untilTimer;
        maySleep = true;
        return scheduler.hasRefused() ? Math.min(Scheduler.RETRY_NANOS, untilTimer) : untilTimer;
    }
}
