package dev.weft.loop;

import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Finds threads that keep their carrier, and escalates.
 *
 * <ol>
 *   <li>After a slice the stretch is <b>overdue</b>: {@link Attention} goes up, and woven code yields at its next poll.
 *   <li>If the thread then blocks or computes without yielding, it is in library code or pinned, and the carrier is
 *       <b>stuck</b>: another takes its role. A carrier that only waits for a core, or for the loop lock, is left alone.
 *   <li>A stuck carrier that computes, and a computer, are ranked below the other threads.
 *   <li>If so many are stuck that nothing else may run, and that lasts, they may be waiting for a thread in the queue.
 *       More are allowed, slowly.
 *   <li>If the loop itself stands still, it may be waiting for one too. Those that were blocked at a Java monitor are run beside it.
 * </ol>
 *
 * It looks seldom until it has caught a thread that computes or blocks, and sleeps while no application thread runs.
 */
final class Watchdog {
    private static final long SLICE_NANOS = 1_500_000;
    private static final long CALM_TICK_NANOS = 40_000_000;
    private static final long WARY_TICK_NANOS = 8_000_000;
    private static final long WARY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long ALERT_TICK_NANOS = 500_000;
    private static final int ALERT_TICKS = 12;
    private static final int QUIET_TICKS_BEFORE_SLEEP = 3;

    /** CPU time in which woven code would have reached a poll. */
    private static final long GRACE_NANOS = 1_500_000;

    /** Attention slows all woven code, so a stuck thread is asked to yield only on one tick in this many. */
    private static final int TICKS_PER_REMINDER = 16;

    /**
     * A computer keeps its role this long with code that does not yield. More carriers than cores would finish nothing sooner, and each pause of
     * the JVM waits until every one of them has had a core.
     */
    private static final long PATIENCE_NANOS = 1_000_000_000;

    private static final long JAM_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long STANDSTILL_NANOS = 200_000_000;

    private final Scheduler scheduler;
    private final LoopLock lock;
    private final Thread thread;
    private volatile boolean worked;
    private volatile boolean asleep;
    private volatile boolean alerted;
    private long tickNanos = CALM_TICK_NANOS;
    private long ticks;
    private long alertUntilTick;
    private long unjammedAt;
    private long batchMark;
    private long loopMovedAt = System.nanoTime();
    private long waryUntilNanos = System.nanoTime();

    Watchdog(Scheduler scheduler, LoopLock lock, Consumer<Throwable> onBug) {
        this.lock = lock;
        this.scheduler = scheduler;
        this.thread = Thread.ofPlatform()
                .name("weft-watchdog")
                .daemon()
                .uncaughtExceptionHandler((_, thrown) -> onBug.accept(thrown))
                .unstarted(this::watch);
    }

    void start() {
        thread.start();
    }

    /** Called at the start of each stretch. */
    void noteWork() {
        if (!worked) {
            worked = true;
            if (asleep) {
                wake();
            }
        }
    }

    /** A thread has had to be put off a carrier, and more may follow: look more often for a while. */
    void alert() {
        alerted = true;
    }

    void wake() {
        LockSupport.unpark(thread);
    }

    private void watch() {
        int quietTicks = 0;
        while (!scheduler.pool.isStopped()) {
            LockSupport.parkNanos(tickNanos);
            ticks++;
            if (alerted) {
                alerted = false;
                alertUntilTick = ticks + ALERT_TICKS;
            }
            long now = System.nanoTime();
            tickNanos = ticks < alertUntilTick
                    ? ALERT_TICK_NANOS
                    : now - waryUntilNanos < 0 ? WARY_TICK_NANOS : CALM_TICK_NANOS;
            boolean busy = worked;
            worked = false;
            busy |= watchLoop(now);
            for (Carrier carrier : scheduler.pool.carriers) {
                busy |= inspect(carrier, now);
            }
            scheduler.pool.computerLimit.look(scheduler.pool.carriers, now);
            scheduler.recruit();
            relieveJam(now);
            quietTicks = busy ? 0 : quietTicks + 1;
            if (quietTicks >= QUIET_TICKS_BEFORE_SLEEP) {
                sleep();
            }
        }
        // Nobody would lower it for a thread that never comes back.
        for (Carrier carrier : scheduler.pool.carriers) {
            long stretch = carrier.stretch();
            if ((stretch & Carrier.OVERDUE) != 0) {
                carrier.toggle(stretch, Carrier.OVERDUE);
            }
        }
    }

    private void sleep() {
        asleep = true;
        while (!worked && !scheduler.pool.isStopped()) {
            LockSupport.park();
        }
        asleep = false;
    }

    /** Whether the carrier is in a stretch. */
    private boolean inspect(Carrier carrier, long now) {
        long stretch = carrier.stretch();
        if (stretch == 0 || now - stretch < SLICE_NANOS) {
            return stretch != 0;
        }
        OsThread os = Objects.requireNonNull(carrier.os);
        boolean overdue = (stretch & Carrier.OVERDUE) != 0;
        if (carrier.role != Carrier.Role.LEADER) {
            waryUntilNanos = now + WARY_NANOS;
        }
        if (carrier.role == Carrier.Role.COMPUTER
                || ((stretch & Carrier.STUCK) != 0 && !carrier.isLow && hasComputed(carrier, os))) {
            scheduler.pool.lower(carrier, stretch);
        }
        if (carrier.isLow) {
            tickNanos = Math.min(tickNanos, SLICE_NANOS); // more such calls will come, and each begins on the leader
        }
        if ((stretch & Carrier.STUCK) != 0) {
            if (overdue || ticks % TICKS_PER_REMINDER == 0) {
                carrier.toggle(stretch, Carrier.OVERDUE);
            }
        } else if (overdue) {
            boolean hasComputed = hasComputed(carrier, os);
            if (hasComputed && carrier.role == Carrier.Role.COMPUTER && now - stretch < PATIENCE_NANOS) {
                carrier.deafStretch = stretch ^ Carrier.OVERDUE;
                carrier.toggle(stretch, Carrier.OVERDUE);
            } else if (hasComputed || (!awaitsLoopLock(carrier) && os.isBlocked())) {
                scheduler.pool.relieve(carrier, stretch);
                alert();
            }
        } else if (shouldYield(carrier, now - stretch)
                && (stretch != carrier.deafStretch || ticks % TICKS_PER_REMINDER == 0)) {
            tickNanos = Math.min(tickNanos, SLICE_NANOS);
            carrier.toggle(stretch, Carrier.OVERDUE);
            carrier.cpuNanosWhenOverdue = os.cpuNanos();
        }
        return true;
    }

    private static boolean hasComputed(Carrier carrier, OsThread os) {
        return os.cpuNanos() - carrier.cpuNanosWhenOverdue > GRACE_NANOS;
    }

    /** A helper's thread must yield even if nobody waits, or it would never be found to compute. */
    private boolean shouldYield(Carrier carrier, long tookNanos) {
        return switch (carrier.role) {
            case COMPUTER -> scheduler.hasWorkForComputers() || scheduler.pool.hasTooManyComputers();
            case HELPER -> scheduler.hasWorkForHelpers() || tookNanos > WARY_TICK_NANOS;
            default -> true;
        };
    }

    /** Its successor would wait for the same holder, and take a share of the cores from it. */
    private boolean awaitsLoopLock(Carrier carrier) {
        Task task = carrier.task;
        return task != null && lock.isAwaitedBy(task.thread);
    }

    /** Returns whether threads wait for a carrier. */
    private boolean watchLoop(long now) {
        boolean anyWaits = scheduler.hasWaiting();
        if (!anyWaits || scheduler.batchMark() != batchMark) {
            batchMark = scheduler.batchMark();
            loopMovedAt = now;
        } else if (now - loopMovedAt > STANDSTILL_NANOS) {
            scheduler.rescueBlocked();
        }
        return anyWaits;
    }

    private void relieveJam(long now) {
        if (!scheduler.pool.isCrowded() || !scheduler.hasWaiting()) {
            unjammedAt = now;
        } else if (now - unjammedAt > JAM_NANOS && !scheduler.pool.hasRoom()) {
            scheduler.pool.allowOneMoreStuck();
            scheduler.wakeLeader();
        }
    }
}
