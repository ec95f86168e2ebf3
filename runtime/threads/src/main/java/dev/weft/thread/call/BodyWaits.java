package dev.weft.thread.call;

import dev.weft.RefusedError;
import dev.weft.loop.Loop;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.CallMessages.Probe;
import dev.weft.thread.state.ResidentEntrants;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The threads that wait for another to make a body. The application has not asked for such a wait, so it must not become a
 * deadlock. Each waiter sends {@link WaitProbes}, and is let in if they show a cycle. Guarded by the loop lock.
 */
public final class BodyWaits {
    private static final long FIRST_PAUSE_NANOS = 2 * Limits.MILLI;
    private static final long LONGEST_PAUSE_NANOS = 500 * Limits.MILLI;

    /** A maker that is only slow looks the same as one that waits for this waiter, so the limit is long. */
    private static final long STUCK_SECONDS = 60;

    /** One segment's wait for one other. */
    private final class Wait {
        final ThreadSegment segment;
        final ThreadSegment awaited;
        final boolean isItsTask;
        long pauseNanos = FIRST_PAUSE_NANOS;
        Loop.@Nullable Timer timer;
        boolean closesCycle;

        /** What the awaited segment was waiting for at the last probe, if that has no owner, and since when. */
        @Nullable
        Object ownerless;

        long ownerlessSinceNanos;

        Wait(ThreadSegment segment, ThreadSegment awaited, boolean isItsTask) {
            this.isItsTask = isItsTask;
            this.segment = segment;
            this.awaited = awaited;
        }

        void probe() {
            timer = local.loop.schedule(pauseNanos, this::probe);
            pauseNanos = Math.min(4 * pauseNanos, LONGEST_PAUSE_NANOS);
            if (isItsTask && waitsInApplication(awaited)) {
                letIn();
            } else {
                watchOwnerlessWait();
                send(0);
            }
        }

        private void watchOwnerlessWait() {
            Object now = probes.ownerlessWaitOf(awaited);
            if (now != ownerless) {
                ownerless = now;
                ownerlessSinceNanos = local.loop.nanoTime();
            } else if (isStuck()) {
                segment.wake();
            }
        }

        boolean isStuck() {
            return ownerless != null
                    && local.loop.nanoTime() - ownerlessSinceNanos > STUCK_SECONDS * 1000 * Limits.MILLI;
        }

        void send(long expected) {
            probes.send(segment, awaited.id, 0, expected);
        }

        void cameBack(Probe probe, long path) {
            if (probe.expected() == 0) {
                send(path);
            } else if (probe.expected() == path) {
                letIn();
            }
        }

        private void letIn() {
            closesCycle = true;
            segment.wake();
        }
    }

    private final LocalMember local;
    private final WaitProbes probes;
    private final Map<ThreadSegment, Wait> waits = new HashMap<>();

    public BodyWaits(LocalMember local, WaitProbes probes) {
        this.local = local;
        this.probes = probes;
        probes.onBodyProbes(this::passes);
    }

    private boolean passes(Probe probe, ThreadSegment segment, long path) {
        Wait wait = segment.id.equals(probe.waiter()) ? waits.get(segment) : null;
        if (wait != null) {
            wait.cameBack(probe, path);
        }
        return true;
    }

    /** The segment waits for the object's body, until {@link #end}. Returns whether it would wait for ever, and throws if it may. */
    boolean closesCycle(ThreadSegment segment, ResidentObject resident) {
        ThreadSegment awaited = Objects.requireNonNull(resident.awaitedForBody());
        Wait wait = waits.get(segment);
        if (wait == null || wait.awaited != awaited) {
            end(segment);
            wait = new Wait(segment, awaited, resident.entrants().isMakersTask());
            waits.put(segment, wait);
            ResidentEntrants.beginBodyWait(resident, segment);
            segment.startWaitClock(local.loop.nanoTime());
            wait.probe();
        }
        if (!wait.closesCycle && awaited == resident.maker() && wait.isStuck()) {
            throw new RefusedError(
                    "The call to " + resident.ref + " has not begun. Its constructor or its load has waited for a latch"
                            + " or a future for " + STUCK_SECONDS
                            + " s, which may be a wait for this thread. Move that wait into a method,"
                            + " or give it a time limit.");
        }
        return wait.closesCycle;
    }

    /** Does nothing if the segment is not waiting. */
    void end(ThreadSegment segment) {
        segment.stopSleepingBehind();
        ResidentObject resident = segment.awaitedBody();
        if (resident != null) {
            resident.entrants().endBodyWait(segment);
            Objects.requireNonNull(Objects.requireNonNull(waits.remove(segment)).timer)
                    .cancel();
        }
    }

    /** For a future, a latch or a Java thread, which no probe can follow. A sleep has no blocker. */
    private static boolean waitsInApplication(ThreadSegment segment) {
        Thread thread = segment.thread();
        return thread != null
                && !segment.isBlocked()
                && segment.blocker() == null
                && (thread.getState() == Thread.State.WAITING || LockSupport.getBlocker(thread) != null);
    }
}
