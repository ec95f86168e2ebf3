package dev.weft.loop;

import io.netty.channel.IoEventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The real loop. Its work goes in batches:
 *
 * <ol>
 *   <li>poll the sockets, sleeping there if there is nothing to do;
 *   <li>run due timers and posted tasks, then the ready virtual threads, then the batch-end tasks, and repeat this step
 *       while threads are ready and the batch is young;
 *   <li>run Netty's tasks, which write each connection once;
 *   <li>wake the threads of other schedulers.
 * </ol>
 *
 * All but the ready threads run on one virtual thread. So Netty sees a single owner whichever carrier leads.
 */
public final class CarrierLoop implements Loop, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CarrierLoop.class);
    private static final long BATCH_NANOS = 1_000_000;

    /** While threads queue for a lock, each wake-up of its holder is time for all of them. */
    private static final long ALERT_NANOS = 10_000_000;

    private static final int POSTED_PER_ROUND = 4_096;
    private static final long LONGEST_SLEEP_NANOS = TimeUnit.HOURS.toNanos(1);
    private static final Duration CLOSE_LIMIT = Duration.ofSeconds(5);

    // What Netty's ManualIoEventLoop.run takes for "do not wait" and "run no tasks".
    private static final long NO_WAIT = -1;
    private static final long NO_TASKS = -1;

    private final Consumer<Throwable> onBug;
    private final LoopLock lock = new LoopLock();
    private final Scheduler scheduler = new Scheduler(this::wake, lock, this::fail);
    private final Thread thread = scheduler.newLoopThread(this::live);
    private final ManualIoEventLoop sockets;
    private final Queue<Runnable> posted = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> outsiders = new ConcurrentLinkedQueue<>();
    private final @Nullable JdkWorkers jdkWorkers = JdkWorkers.ifWanted();
    private final Pacer pacer = new Pacer(scheduler::noteCoreWait);
    private final TimerQueue timers = new TimerQueue();
    private final ArrayDeque<Runnable> batchEnd = new ArrayDeque<>();
    private final AtomicBoolean failed = new AtomicBoolean();
    private final CountDownLatch ended = new CountDownLatch(1);

    /** Set under the lock, once nothing is left of a batch. While it is false, new work needs no wake-up. */
    private volatile boolean maySleep;

    private volatile boolean closing;

    /** Until when the holder of a contended lock is expected. It only steers. */
    private long alertUntil = System.nanoTime();

    /** When the sleep ends by itself. Guarded by the lock. */
    private long sleepDeadline;

    private CarrierLoop(Consumer<Throwable> onBug) {
        this.onBug = onBug;
        this.sockets = new ManualIoEventLoop(thread, EpollIoHandler.newFactory()) {
            // Netty asks again after it has armed its wake-up, so work that arrives in between is seen.
            @Override
            protected boolean canBlock() {
                return maySleep
                        && posted.isEmpty()
                        && outsiders.isEmpty()
                        && !scheduler.hasReady()
                        && !closing
                        && !failed.get();
            }
        };
    }

    /**
     * Starts a loop on daemon threads.
     *
     * @param onBug gets the first exception that escapes protocol code, after it is logged. The loop runs nothing more,
     *     since the protocols' state may be broken; a member halts its process here.
     */
    public static CarrierLoop start(Consumer<Throwable> onBug) {
        VirtualThreads.requireSupport();
        if (!Epoll.isAvailable()) {
            throw new IllegalStateException(
                    "Weft needs Linux on x86-64, and a java.io.tmpdir from which it may load Netty's epoll library",
                    Epoll.unavailabilityCause());
        }
        CarrierLoop loop = new CarrierLoop(onBug);
        loop.thread.setName("weft-loop");
        loop.scheduler.start();
        loop.thread.start();
        return loop;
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
    public void execute(Runnable task) {
        posted.add(task);
        wake();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        long now = nanoTime();
        if (maySleep && delayNanos < sleepDeadline - now) {
            wake();
        }
        return timers.add(now, delayNanos, task);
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
    public void expectUrgent() {
        long now = nanoTime();
        alertUntil = now + ALERT_NANOS;
        scheduler.cutBatch(now);
    }

    @Override
    public long paceNanos() {
        return pacer.gapNanos();
    }

    @Override
    public Thread newThread(Runnable body, Gate gate) {
        return new Task(scheduler, body, gate).thread;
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
    public void hurry(Thread hurried) {
        scheduler.hurry(hurried);
    }

    /** Where channels register. Its tasks run at the end of each batch, without the lock. */
    public IoEventLoop sockets() {
        return sockets;
    }

    /** Runs protocol code from a socket's callback: under the lock, and as a bug if it throws. */
    public void runProtocol(Runnable code) {
        try (var _ = lock()) {
            if (!sockets.isShuttingDown()) {
                guard(code);
            }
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
        if (!holdsLock() && Thread.currentThread() != thread) {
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
            sockets.wakeup();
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

    private void live() {
        try {
            FastThreadLocalThread.runWithFastThreadLocal(this::runBatches);
        } catch (Throwable e) {
            fail(e);
        } finally {
            closeSockets();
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

    private void runBatches() {
        boolean last = false;
        while (!last && !failed.get()) {
            last = closing;
            long start = nanoTime();
            long sleepNanos = runBatch(start);
            sockets.runNonBlockingTasks(0);
            runOutsiders();
            if (jdkWorkers != null) {
                jdkWorkers.fit(start, scheduler.leaderOs());
            }
            sleepNanos = pace(start, sleepNanos);
            sockets.run(sleepNanos == 0 || last ? NO_WAIT : sleepNanos, NO_TASKS);
            maySleep = false;
        }
    }

    /**
     * Short of cores, lets messages gather, unless a contended lock would be held the longer for it. With cores to spare,
     * stays awake for that lock's next message, since waking takes longer than a hop. Returns how long to sleep then.
     */
    private long pace(long batchStart, long sleepNanos) {
        long gap = pacer.gapNanos(batchStart, scheduler.takeStretches(), scheduler.leaderOs());
        boolean alert = batchStart - alertUntil < 0;
        if (gap == 0) {
            return alert && pacer.hasCoresToSpare() ? 0 : sleepNanos;
        }
        if (alert || scheduler.hasReady()) {
            return sleepNanos;
        }
        long left = batchStart + gap - nanoTime();
        if (left <= 0) {
            return sleepNanos;
        }
        VirtualThreads.pin();
        LockSupport.parkNanos(left);
        VirtualThreads.unpin();
        return Math.max(0, sleepNanos - left);
    }

    /** Returns how long the loop may sleep. */
    private long runBatch(long start) {
        long now = start;
        scheduler.beginBatch(now + BATCH_NANOS);
        scheduler.backlog.batchBegins(now);
        while (true) {
            runDue(now);
            if (scheduler.hasReady()) {
                Thread.yield();
            }
            try (var _ = lock()) {
                while (!batchEnd.isEmpty()) {
                    guard(batchEnd.remove());
                }
                now = nanoTime();
                if (scheduler.isBatchOver(now) || failed.get() || (!scheduler.hasReady() && posted.isEmpty())) {
                    return prepareSleep(now);
                }
            }
        }
    }

    private void runDue(long now) {
        try (var _ = lock()) {
            guard(() -> timers.runDue(now));
            for (int i = 0; i < POSTED_PER_ROUND && !posted.isEmpty(); i++) {
                guard(posted.remove());
            }
        }
    }

    private long prepareSleep(long now) {
        scheduler.backlog.batchEnds();
        maySleep = true;
        long limit = scheduler.hasRefused() ? Scheduler.RETRY_NANOS : LONGEST_SLEEP_NANOS;
        long sleepNanos = Math.min(limit, timers.nanosUntilNext(now));
        sleepDeadline = now + sleepNanos;
        return sleepNanos;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // the loop below waits for it
    private void closeSockets() {
        sockets.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        while (!sockets.isTerminated()) {
            sockets.runNow();
        }
    }
}
