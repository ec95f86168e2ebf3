package dev.weft.spi;

import dev.weft.RefusedError;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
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
    private final LongFunction<@Nullable PlainSignals> living;
    private final Predicate<String> isSharedClass;
    private @Nullable Future<?> timer;
    private boolean isSetting;

    /** Each completes with whether a signal has failed to end a wait for a monitor, of this thread or of one that it has cancelled. */
    private final Queue<CompletableFuture<Boolean>> misses = new ConcurrentLinkedQueue<>();

    /** The parent, once it has cancelled this thread. */
    private volatile @Nullable PlainSignals canceller;

    /** Whether the status has ended a wait, when it was last set. It is noted only for a thread that Weft did not start. */
    private volatile boolean hasEndedWait;

    /** @param living gives the signals of the thread with a number, unless it has ended */
    PlainSignals(
            Supplier<Thread> thread, LongFunction<@Nullable PlainSignals> living, Predicate<String> isSharedClass) {
        this.thread = thread;
        this.living = living;
        this.isSharedClass = isSharedClass;
    }

    /** Only a thread that Weft has started tells of its interrupts. */
    private boolean isStarted() {
        return thread.get() instanceof SignalledThread;
    }

    @Override
    protected boolean isStatusExplained() {
        return isSetting;
    }

    /** A deadline can have been used up only inside {@code within}, whose watch announces the interrupts from other threads. */
    @Override
    boolean interruptsItselfUnseen() {
        return !isStarted();
    }

    @Override
    void requireNoneMerged(int scope) {
        if (!isStarted() && !separateFromOthers(scope)) {
            throw new RefusedError(
                    "Both an interrupt or a cancel and the limit came in this Weft.within. On a plain thread that Weft did not start,"
                            + " nothing shows whether the first was handled or put back. Use Weft.start. "
                            + InProcess.USE_THE_RUNTIME);
        }
    }

    @Override
    boolean wasUsedUnseen(int scope, Exception thrown) {
        if (isStarted() || !isOnlySignal(scope)) {
            return false;
        }
        if (!hasEndedWait) {
            RefusedError refusal = new RefusedError(
                    "The body of this Weft.within threw an exception after its limit. On a plain thread that Weft did not start,"
                            + " nothing shows whether the limit was the reason. Use Weft.start. "
                            + InProcess.USE_THE_RUNTIME);
            refusal.initCause(thrown);
            throw refusal;
        }
        return true;
    }

    // Nothing can end a wait for a JVM's monitor, so whoever has signalled a thread that stays in one is told.

    /** As {@link #cancel}. Returns what throws that refusal, after a wait. */
    synchronized Runnable cancelAndWatch() {
        cancel();
        List<CompletableFuture<Boolean>> ofChildren = List.copyOf(misses);
        return () -> {
            if (staysQueued() || ofChildren.stream().anyMatch(CompletableFuture::join)) {
                throw missed();
            }
        };
    }

    @Override
    void requireNoneMissed() {
        boolean any = false;
        for (var miss = misses.poll(); miss != null; miss = misses.poll()) {
            any |= miss.join();
        }
        if (any) {
            throw missed();
        }
    }

    private static RefusedError missed() {
        return new RefusedError(
                "A cancel or the limit of Weft.within found the thread, or a child of it, queueing for a shared object's monitor,"
                        + " and cannot end that wait for a plain object's. "
                        + InProcess.USE_THE_RUNTIME);
    }

    private static CompletableFuture<Boolean> inBackground(Supplier<Boolean> question) {
        return CompletableFuture.supplyAsync(question, Thread::startVirtualThread);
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

    /**
     * A waiter that is regaining its monitor is not meant to be stopped. The JVM does not say which monitor a virtual thread waits for,
     * so any counts that the application's code asks for.
     */
    private boolean isQueued() {
        if (!isBlocked() || !mayBeStale()) {
            return false;
        }
        if (thread.get().isVirtual()) {
            StackTraceElement[] stack = thread.get().getStackTrace();
            return stack.length > 0 && !UninterruptibleWaits.isJdks(stack[0]) && isBlocked();
        }
        ThreadInfo info =
                ManagementFactory.getThreadMXBean().getThreadInfo(thread.get().threadId(), 1);
        return info != null
                && info.getThreadState() == Thread.State.BLOCKED
                && isSharedClass.test(info.getLockInfo().getClassName())
                && Arrays.stream(info.getStackTrace())
                        .noneMatch(frame -> frame.getClassName().equals(Object.class.getName()));
    }

    private boolean isBlocked() {
        return thread.get().getState() == Thread.State.BLOCKED;
    }

    private void timeIsUp() {
        refresh();
        if (isBlocked() && hasPendingDeadline()) {
            misses.add(inBackground(this::staysQueued));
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
            return;
        }
        isSetting = true;
        try {
            if (thread.get() instanceof SignalledThread started) {
                started.setStatus();
            } else {
                hasEndedWait = UninterruptibleWaits.of(thread.get()) == UninterruptibleWaits.Wait.INTERRUPTIBLE;
                thread.get().interrupt();
            }
        } finally {
            isSetting = false;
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
        PlainSignals signals = living.apply(child.number());
        if (signals == null) {
            return;
        }
        signals.canceller = this;
        if (signals.cancelAsChild() && signals.isBlocked()) {
            CompletableFuture<Boolean> miss = inBackground(signals::staysQueued);
            for (PlainSignals ancestor = this; ancestor != null; ancestor = ancestor.canceller) {
                ancestor.misses.add(miss);
            }
        }
    }

    @Override
    protected boolean hasEnded(Child child) {
        return living.apply(child.number()) == null;
    }
}
