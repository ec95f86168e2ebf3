package dev.weft.spi;

import dev.weft.RefusedError;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.Arrays;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The signals of a thread in one plain JVM. A parent's lock is taken before its child's. */
final class PlainSignals extends Signals {
    private static final ScheduledThreadPoolExecutor TIMERS = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("weft-deadlines").factory());

    static {
        TIMERS.setRemoveOnCancelPolicy(true);
    }

    /** How long a cancel may take on a cluster. */
    private static final long ARRIVAL_NANOS = 200_000_000;

    private final Supplier<Thread> thread;
    private final LongFunction<@Nullable Signals> living;
    private final Predicate<String> isSharedClass;
    private @Nullable Future<?> timer;
    private volatile boolean hasMissedDeadline;

    /** @param living gives the signals of the thread with a number, unless it has ended */
    PlainSignals(Supplier<Thread> thread, LongFunction<@Nullable Signals> living, Predicate<String> isSharedClass) {
        this.thread = thread;
        this.living = living;
        this.isSharedClass = isSharedClass;
    }

    /** Follows a cancel. Nothing can end a wait for a JVM's monitor, so the caller is told if the thread stays in one. */
    void requireNotQueued() {
        if (staysQueued()) {
            throw refusal("This cancel");
        }
    }

    @Override
    void requireNoneMissed(int scope) {
        if (hasMissedDeadline) {
            hasMissedDeadline = false;
            throw refusal("The limit of Weft.within");
        }
        if (!(thread.get() instanceof SignalledThread) && !separateFromOthers(scope)) {
            throw new RefusedError(
                    "Both an interrupt or a cancel and the limit came in this Weft.within. On a plain thread that Weft did not start,"
                            + " nothing shows whether the first was handled or put back. Use Weft.start. "
                            + InProcess.USE_THE_RUNTIME);
        }
    }

    private static RefusedError refusal(String signal) {
        return new RefusedError(signal
                + " found the thread queueing for a shared object's monitor, and cannot end that wait for a plain object's. "
                + InProcess.USE_THE_RUNTIME);
    }

    /** A wait that ends sooner counts as one that ended before the signal came. */
    private boolean staysQueued() {
        long start = System.nanoTime();
        while (isQueued()) {
            if (System.nanoTime() - start > ARRIVAL_NANOS) {
                return true;
            }
            LockSupport.parkNanos(1_000_000);
        }
        return false;
    }

    /** A waiter that is regaining its monitor is not meant to be stopped. */
    private boolean isQueued() {
        ThreadInfo info = thread.get().getState() == Thread.State.BLOCKED && mayBeStale()
                ? ManagementFactory.getThreadMXBean().getThreadInfo(thread.get().threadId(), 1)
                : null;
        return info != null
                && info.getThreadState() == Thread.State.BLOCKED
                && isSharedClass.test(info.getLockInfo().getClassName())
                && Arrays.stream(info.getStackTrace())
                        .noneMatch(frame -> frame.getClassName().equals(Object.class.getName()));
    }

    private void timeIsUp() {
        refresh();
        if (thread.get().getState() == Thread.State.BLOCKED) {
            Thread.startVirtualThread(() -> {
                if (staysQueued() && hasPendingDeadline()) {
                    hasMissedDeadline = true;
                }
            });
        }
    }

    @Override
    protected synchronized <T> T locked(Supplier<T> action) {
        return action.get();
    }

    @Override
    protected long nowNanos() {
        return System.nanoTime();
    }

    @Override
    protected boolean status(boolean expected) {
        return thread.get().isInterrupted();
    }

    @Override
    protected Thread threadOutsideRuntime() {
        return thread.get();
    }

    @Override
    protected void setStatus(boolean set) {
        if (!set) {
            var _ = Thread.interrupted();
        } else if (thread.get() instanceof SignalledThread started) {
            started.setStatus();
        } else {
            thread.get().interrupt();
        }
    }

    @Override
    protected void refreshAt(long nanos) {
        if (timer != null) {
            timer.cancel(false);
        }
        timer = nanos == NEVER ? null : TIMERS.schedule(this::timeIsUp, nanos - nowNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    protected void cancelChild(Child child) {
        Signals signals = living.apply(child.number());
        if (signals != null) {
            var _ = signals.cancelAsChild();
        }
    }

    @Override
    protected boolean hasEnded(Child child) {
        return living.apply(child.number()) == null;
    }
}
