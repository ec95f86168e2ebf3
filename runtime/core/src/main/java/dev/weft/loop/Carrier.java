package dev.weft.loop;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A platform thread that runs virtual threads. A stretch is one stay of one thread on it.
 *
 * <p>The carrier and the watchdog agree through one word: the stretch's start time, with flags in its low bits. The
 * watchdog changes it only by compare-and-set, so a flag never lands on a later stretch.
 */
final class Carrier {
    /**
     * A virtual thread's frames live here while it runs. With more, it could build a stack that cannot park, since G1
     * refuses one of over half a region, and it would overflow halfway through a protocol step. The options of a process
     * whose collector takes more say so.
     */
    private static final long STACK_BYTES = Long.getLong("weft.stackMegabytes", 1) << 20;

    private static final long RUNNING = 1;

    /** The thread should yield. Whoever clears this flag lowers {@link Attention}. */
    static final long OVERDUE = 2;

    /** The thread did not yield, and the carrier's role has gone to another. */
    static final long STUCK = 4;

    private static final long FLAGS = RUNNING | OVERDUE | STUCK;

    /** What a carrier is for. Changes under the pool's lock. */
    enum Role {
        LEADER,
        HELPER,
        /** It serves the threads that compute, and is ranked low. */
        COMPUTER,
        STUCK,
        IDLE
    }

    final Thread thread;
    volatile Role role = Role.IDLE;

    /** Whether the kernel ranks it below the other threads. It can then only be a computer again. Changes under the pool's lock. */
    volatile boolean isLow;

    /** Set from before a stretch until its task has been queued again. */
    volatile @Nullable Task task;

    /** Set by the carrier before its first stretch. */
    volatile @Nullable OsThread os;

    /** Its CPU time when the watchdog last found it overdue. The watchdog's own. */
    long cpuNanosWhenOverdue;

    /** Its CPU time at the last look of {@link ComputerLimit}, or 0 if it was no computer then. The watchdog's own. */
    long cpuNanosAsComputer;

    /** A stretch that has been asked to yield in vain, and may go on. The watchdog's own. */
    long deafStretch;

    private final AtomicLong stretch = new AtomicLong();
    private long sinceNanos;

    Carrier(String name, Consumer<Carrier> life) {
        thread = Thread.ofPlatform()
                .name(name)
                .daemon()
                .stackSize(STACK_BYTES)
                .inheritInheritableThreadLocals(false)
                .unstarted(() -> life.accept(this));
    }

    void begin(long now) {
        sinceNanos = now;
        stretch.set((now & ~FLAGS) | RUNNING);
    }

    /** The mounted thread begins a new stretch without leaving. False if the watchdog has flagged the present one. */
    boolean beginAgain(long now) {
        long seen = stretch.get();
        sinceNanos = now;
        return (seen & FLAGS) == RUNNING && stretch.compareAndSet(seen, (now & ~FLAGS) | RUNNING);
    }

    /** When the latest stretch began. */
    long sinceNanos() {
        return sinceNanos;
    }

    /** Returns the flags that the watchdog had set. */
    long end() {
        long flags = stretch.getAndSet(0) & (OVERDUE | STUCK);
        if ((flags & OVERDUE) != 0) {
            Attention.lower();
        }
        return flags;
    }

    /** The present stretch's word, which is its start time to within a few nanoseconds; 0 between stretches. */
    long stretch() {
        return stretch.get();
    }

    /** Turns flags of the stretch on or off. False if it has ended. */
    boolean toggle(long seen, long flags) {
        long next = seen ^ flags;
        if ((next & OVERDUE) != 0) {
            Attention.raise();
        }
        boolean changed = stretch.compareAndSet(seen, next);
        if (((changed ? seen : next) & OVERDUE) != 0) {
            Attention.lower();
        }
        return changed;
    }
}
