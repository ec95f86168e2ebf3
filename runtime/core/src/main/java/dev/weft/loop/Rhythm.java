package dev.weft.loop;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Decides when the leader reads its sockets, and how it waits for them. That trades CPU against latency.
 *
 * <ul>
 *   <li>Short of cores, it lets messages gather between batches ({@link Pacer}). A batch then also takes what arrives while
 *       it runs, which would otherwise wait out a whole gap.
 *   <li>With enough cores, it stays awake for a message that is about to come, since waking takes longer than a hop.
 *   <li>Otherwise it sleeps until there is work.
 * </ul>
 */
final class Rhythm {
    private static final long BATCH_NANOS = 1_000_000;
    private static final long LONGEST_BATCH_NANOS = 3_000_000;
    private static final int GAPS_PER_BATCH = 3;

    /** While threads queue for a lock, each wake-up of its holder is time for all of them. */
    private static final long ALERT_NANOS = 10_000_000;

    /** Meanwhile a round stops for a glance this often. */
    private static final long GLANCE_NANOS = 50_000;

    /** But only about this often in a batch. Batches grow with the load, so glances cannot take the CPU that a backlog needs. */
    private static final int GLANCES_PER_BATCH = 2;

    /** While batches are shorter than this, each urgent thread gets a write of its own. */
    private static final long SHORT_BATCH_NANOS = 300_000;

    private static final int BATCHES_IN_MEAN = 8;

    private static final long NEVER_NANOS = Long.MAX_VALUE / 4;

    /** A look that comes sooner after the last would seldom find anything. */
    private static final long LOOK_AGAIN_NANOS = 50_000;

    private final Poller poller;
    private final Scheduler scheduler;
    private final BooleanSupplier isIdle;
    private final Pacer pacer;
    private final Dialogue dialogue = new Dialogue();

    /** Until when the holder of a contended lock is expected. It only steers. */
    private long alertUntil = System.nanoTime();

    // How the present batch began.
    private long waitedNanos;
    private int sockets;

    private long lookedNanos;

    /** It only steers. */
    private long meanBatchNanos;

    /** {@code isIdle} says that nothing but the sockets can have work for the loop. */
    Rhythm(Poller poller, Scheduler scheduler, BooleanSupplier isIdle) {
        this.poller = poller;
        this.scheduler = scheduler;
        this.isIdle = isIdle;
        this.pacer = new Pacer(scheduler::noteCoreWait);
    }

    void expectUrgent(long now) {
        alertUntil = now + ALERT_NANOS;
    }

    boolean hasTimeToSpare() {
        return meanBatchNanos < SHORT_BATCH_NANOS;
    }

    /** Serves the sockets in the middle of a round, unless a thread that others queue behind is ready already. */
    void glance() {
        if (!scheduler.hasUrgent()) {
            poller.poll(0);
        }
        looked(System.nanoTime());
    }

    private void looked(long now) {
        lookedNanos = now;
        long apart = Math.max(GLANCE_NANOS, meanBatchNanos / GLANCES_PER_BATCH);
        scheduler.glanceAt(now + (now - alertUntil < 0 ? apart : NEVER_NANOS));
    }

    void setBound(boolean isBound) {
        pacer.setBound(isBound);
    }

    /** How far apart batches are kept, or 0. */
    long gapNanos() {
        return pacer.gapNanos();
    }

    /** How long a batch may last. To cut a paced one short would bring back the writes that pacing saves. */
    long batchNanos() {
        return Math.clamp(GAPS_PER_BATCH * gapNanos(), BATCH_NANOS, LONGEST_BATCH_NANOS);
    }

    /** Follows the batch that began at that time. Serves the sockets, and waits for work for at most {@code limitNanos}. */
    void awaitWork(long batchStart, long limitNanos) {
        int stretches = scheduler.takeStretches();
        dialogue.batchEnded(waitedNanos, sockets, stretches);
        long gap = pacer.gapNanos(batchStart, stretches, scheduler.leaderOs());
        long now = System.nanoTime();
        meanBatchNanos += (Math.min(now - batchStart, LONGEST_BATCH_NANOS) - meanBatchNanos) / BATCHES_IN_MEAN;
        sockets = 0;
        if (batchStart - alertUntil < 0) {
            // A contended lock would be held the longer for a gap.
            if (pacer.coreWait() < Scheduler.SHORT_OF_CORES) {
                sockets = pollAwake(now + Math.min(limitNanos, alertUntil - now), true);
            }
        } else if (gap == 0) {
            if (dialogue.expectedNanos() > 0 && pacer.coreWait() < Scheduler.CORES_TO_SPARE) {
                sockets = pollAwake(now + Math.min(limitNanos, dialogue.expectedNanos()), false);
            }
        } else if (!scheduler.hasReady()) {
            LockSupport.parkNanos(batchStart + gap - now);
        }
        if (sockets == 0) {
            sockets = poller.poll(limitNanos - (System.nanoTime() - now));
        }
        looked(System.nanoTime());
        waitedNanos = lookedNanos - now;
    }

    /**
     * Returns how many sockets it has served, once that is any, or other work has come, or that time has.
     *
     * @param givesWay whether other threads on this core go first. The kernel often puts a thread that the leader wakes there, and that
     *     may be the log's, or the very peer whose message is expected
     */
    private int pollAwake(long until, boolean givesWay) {
        if (scheduler.pool.cores == 1) {
            return 0;
        }
        int served = 0;
        while (served == 0 && isIdle.getAsBoolean() && System.nanoTime() - until < 0) {
            served = poller.poll(0);
            if (served == 0 && givesWay) {
                Thread.yield();
            }
        }
        return served;
    }

    /** Comes before each round's end. Serves the sockets once more if a paced batch has run out of threads. */
    void lookAgain() {
        if (gapNanos() > 0 && !scheduler.hasReady()) {
            long now = System.nanoTime();
            if (now - lookedNanos > LOOK_AGAIN_NANOS && !scheduler.isBatchOver(now)) {
                poller.poll(0);
                looked(now);
            }
        }
    }
}
