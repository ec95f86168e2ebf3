package dev.weft.thread.fencing;

import dev.weft.loop.Attention;
import dev.weft.loop.Loop;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.fencing.DeadThread.State;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when {@link DeadThreads} looks at a dead thread: when a message or a view concerns it, and by polling only while it may run.
 * All of that goes in slices, and only what the barrier waits for goes ahead of the living threads.
 */
final class Reviews {
    /** A death takes four checks in a row before its monitors pass on, and a whole queue may have to die in turn. */
    private static final long FIRST_CHECK_NANOS = Limits.MILLI / 5;

    private static final long CHECK_NANOS = 2 * Limits.MILLI;
    private static final long WAITING_CHECK_NANOS = 50 * Limits.MILLI;

    /** The pause after a check grows with the threads that it polls, or they would get no time to unwind. */
    private static final long PAUSE_NANOS_PER_DEAD = 4_000;

    /** Cold code on a busy core is slower than that, so the pause is also this many times as long as the last check. */
    private static final int PAUSE_PER_CHECK = 12;

    /** What a thread needs until something else concerns it. */
    enum Polling {
        NONE,
        /** It may run for long. */
        SLOW,
        /** It is about to stop. */
        FAST
    }

    interface Reviewer {
        Polling review(DeadThread thread);

        /** Follows some reviews. Returns whether the barrier still waits for a thread, which {@link #overdue} must then find. */
        boolean reviewed();

        /** Threads that are not polled, and may have waited for too long. */
        Collection<DeadThread> overdue();
    }

    private final Loop loop;
    private final Reviewer reviewer;
    private final Set<DeadThread> polled = new LinkedHashSet<>();
    private final SlicedScan<DeadThread> pass;
    private final SlicedScan<DeadThread> due;
    private final SlicedScan<DeadThread> dueFirst;

    /** It makes woven code poll, which is what stops a dead thread that runs. */
    private final Attention.Fault attention = new Attention.Fault();

    private Loop.@Nullable Timer timer;
    private boolean checkIsNear;
    private boolean endIsDue;
    private boolean anyIsFast;
    private long lastCheckNanos;
    private long passStartNanos;

    Reviews(Loop loop, Reviewer reviewer) {
        this.loop = loop;
        this.reviewer = reviewer;
        pass = new SlicedScan<>(loop, this::poll, this::passEnded);
        due = new SlicedScan<>(loop, this::reviewDue, this::ended);
        dueFirst = SlicedScan.goingFirst(loop, this::reviewDueFirst, this::ended);
    }

    /** For a thread that has just died, and may be running. */
    void alert() {
        attention.set(true);
    }

    void now(DeadThread thread) {
        review(thread);
        endSoon();
    }

    void soon(DeadThread thread) {
        if (thread.state() == State.UNWINDING && !thread.isDueFirst) {
            thread.isDueFirst = true;
            dueFirst.add(thread);
        } else if (!thread.isDue && !thread.isDueFirst) {
            thread.isDue = true;
            due.add(thread);
        }
    }

    /** The first few are reviewed now. */
    void soon(Collection<DeadThread> threads, Predicate<DeadThread> chosen) {
        new SlicedScan<DeadThread>(loop, thread -> reviewIf(chosen.test(thread), thread), this::endSoon).run(threads);
    }

    /** Has {@link Reviewer#reviewed} called after this batch. */
    void endSoon() {
        if (!endIsDue) {
            endIsDue = true;
            loop.atBatchEnd(() -> {
                endIsDue = false;
                ended();
            });
        }
    }

    private void reviewIf(boolean isChosen, DeadThread thread) {
        if (isChosen) {
            now(thread);
        }
    }

    private void reviewDue(DeadThread thread) {
        thread.isDue = false;
        review(thread);
    }

    private void reviewDueFirst(DeadThread thread) {
        thread.isDueFirst = false;
        review(thread);
    }

    private void poll(DeadThread thread) {
        if (thread.isPolled) {
            review(thread);
        }
    }

    private void review(DeadThread thread) {
        Polling needed = reviewer.review(thread);
        anyIsFast |= needed == Polling.FAST;
        if (needed != Polling.NONE && !thread.isPolled) {
            polled.add(thread);
            attention.set(true);
        } else if (needed == Polling.NONE && thread.isPolled) {
            polled.remove(thread);
        }
        thread.isPolled = needed != Polling.NONE;
    }

    private void ended() {
        endAndCheckAfter(FIRST_CHECK_NANOS);
    }

    private void passEnded() {
        lastCheckNanos = polled.isEmpty() ? 0 : loop.nanoTime() - passStartNanos;
        endAndCheckAfter(anyIsFast ? CHECK_NANOS : WAITING_CHECK_NANOS);
    }

    private void endAndCheckAfter(long nanos) {
        boolean isAwaited = reviewer.reviewed();
        if (polled.isEmpty() && !due.isUnderWay() && !dueFirst.isUnderWay()) {
            attention.set(false);
        }
        if ((isAwaited || !polled.isEmpty()) && !checkIsNear) {
            if (timer != null) {
                timer.cancel();
            }
            checkIsNear = nanos <= FIRST_CHECK_NANOS;
            long pause = Math.max(polled.size() * PAUSE_NANOS_PER_DEAD, lastCheckNanos * PAUSE_PER_CHECK);
            timer = loop.schedule(Math.clamp(pause, nanos, Limits.TICK_NANOS), this::check);
        }
    }

    private void check() {
        checkIsNear = false;
        if (!pass.isUnderWay()) {
            passStartNanos = loop.nanoTime();
            anyIsFast = false;
            if (!dueFirst.isUnderWay()) {
                reviewer.overdue().forEach(this::soon);
            }
            pass.run(polled);
        }
    }
}
