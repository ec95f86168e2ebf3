package dev.weft.thread.call;

import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.CallMessages.Probe;
import dev.weft.thread.state.Monitor;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.Transaction;
import java.util.HashMap;
import java.util.Map;

/**
 * Ends the cycles of waits that have a transaction in them. A transaction that waits sends {@link WaitProbes}. A probe that meets a younger
 * one has that send its own instead, so only the youngest gets its probes back, and restarts.
 *
 * <p>An ordinary call that waits for a transaction's end sends probes too, as the oldest of all. They come back only if no transaction in
 * the cycle can be woken, as when it is blocked on a private lock. That call then fails. Guarded by the loop lock.
 */
public final class Deadlocks {
    private static final long OLDEST = 1;

    /** A restart would cut a load hook short, so a transaction that is in one counts as decades older than it is. */
    private static final long LOADERS_LEAD = 1L << 50;

    private static final long FIRST_PAUSE_NANOS = Limits.MILLI;
    private static final long LONGEST_PAUSE_NANOS = 200 * Limits.MILLI;

    /** One wait of one segment. Nothing announces its end. */
    private final class Wait {
        final ThreadSegment segment;
        final long sinceNanos;
        final long birth;
        long pauseNanos = FIRST_PAUSE_NANOS;

        Wait(ThreadSegment segment) {
            this.segment = segment;
            this.sinceNanos = segment.awaitingSinceNanos();
            this.birth = birthOf(segment);
        }

        boolean goesOn() {
            return segment.death() == null
                    && (segment.awaitedHold() != null || segment.place() == Monitor.Place.QUEUED)
                    && segment.awaitingSinceNanos() == sinceNanos
                    && birthOf(segment) == birth;
        }

        void probeLater() {
            local.loop.schedule(pauseNanos, () -> {
                if (goesOn()) {
                    pauseNanos = Math.min(4 * pauseNanos, LONGEST_PAUSE_NANOS);
                    probeLater();
                    send(0);
                } else {
                    waits.remove(segment, this);
                }
            });
        }

        void send(long expected) {
            ThreadId awaited = segment.blocker();
            if (awaited != null) {
                probes.send(segment, awaited, birth, expected);
            }
        }

        boolean isYoungerThan(Probe probe) {
            // One member gives no two transactions the same number.
            return birth != probe.birth()
                    ? birth > probe.birth()
                    : birth != OLDEST && segment.id.origin() > probe.waiter().origin();
        }

        void breakCycle() {
            Transaction transaction = segment.transaction();
            if (transaction != null) {
                transaction.restart();
                segment.wake();
            } else {
                segment.kill("it had to wait for the end of a transaction that was waiting for it");
            }
        }
    }

    private final LocalMember local;
    private final WaitProbes probes;
    private final Map<ThreadSegment, Wait> waits = new HashMap<>();

    public Deadlocks(LocalMember local, WaitProbes probes) {
        this.local = local;
        this.probes = probes;
        probes.onTransactionProbes(this::passes);
    }

    private static long birthOf(ThreadSegment segment) {
        Transaction transaction = segment.transaction();
        if (transaction == null) {
            return OLDEST;
        }
        return Transaction.isSuspendedIn(segment)
                ? Math.max(OLDEST + 1, transaction.birth - LOADERS_LEAD)
                : transaction.birth;
    }

    /** See {@link Upcalls#mayDeadlock}. */
    public void blocked(ThreadSegment segment) {
        Transaction transaction = segment.transaction();
        if (transaction != null) {
            transaction.refuseIfRestarting();
        }
        Wait wait = waits.get(segment);
        if (wait == null || !wait.goesOn()) {
            wait = new Wait(segment);
            waits.put(segment, wait);
            wait.probeLater();
        }
    }

    private boolean passes(Probe probe, ThreadSegment segment, long path) {
        Wait wait = waits.get(segment);
        Transaction transaction = segment.transaction();
        if (transaction != null && transaction.isRestarting()) {
            return false;
        }
        if (wait == null || !wait.goesOn()) {
            return true;
        }
        if (!segment.id.equals(probe.waiter())) {
            if (!wait.isYoungerThan(probe)) {
                return true;
            }
            wait.send(0);
        } else if (probe.expected() == 0) {
            wait.send(path);
        } else if (probe.expected() == path) {
            wait.breakCycle();
        }
        return false;
    }
}
