package dev.weft.thread.monitor;

import dev.weft.ThreadFailedError;
import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.metrics.Meters;
import dev.weft.thread.resident.FencingTokens;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.save.Saves;
import dev.weft.thread.save.UnlockedWrites;
import dev.weft.thread.state.FrameUpdates;
import dev.weft.thread.state.Monitor;
import dev.weft.thread.state.Monitor.Place;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.SegmentSignals;
import dev.weft.thread.state.ThreadSegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The monitors of this node's objects. A monitor has one holder, named by thread ID, and passes straight to the head of
 * its queue. Re-entries are counted in the {@code CallChain}, and never come here.
 *
 * <p>A dead thread's exits release nothing: {@code Rollbacks} frees its monitors once it is fenced.
 */
public final class Monitors {
    private final LocalMember local;
    private final ResidentObjects residents;
    private final Causality causality;
    private final Saves saves;
    private final UnlockedWrites unlocked;
    private final FencingTokens tokens;
    private final Meters meters;
    private final Predicate<Ref> heldByStuckThread;

    /** The object that a thread died waiting on, which stays in use until the fence, and who awaits its monitor. */
    private record DeadWaiter(ResidentObject resident, List<Runnable> whenHeld) {}

    private final Map<ThreadSegment, DeadWaiter> deadWaiters = new HashMap<>();

    public Monitors(
            LocalMember local,
            ResidentObjects residents,
            Causality causality,
            Saves saves,
            UnlockedWrites unlocked,
            FencingTokens tokens,
            Meters meters,
            Predicate<Ref> heldByStuckThread) {
        this.local = local;
        this.residents = residents;
        this.causality = causality;
        this.saves = saves;
        this.unlocked = unlocked;
        this.tokens = tokens;
        this.meters = meters;
        this.heldByStuckThread = heldByStuckThread;
    }

    /** The outermost entry. Queueing ignores interrupts, as in one process, but a cancel ends it. */
    public void enter(ThreadSegment segment, ResidentObject resident) {
        try {
            segment.await(() -> hold(segment, resident));
            unlocked.holding(segment, resident);
        } catch (CancellationException | Error e) {
            giveUp(segment, resident);
            throw e;
        }
    }

    /** For a segment that has failed on its way in. */
    public void giveUp(ThreadSegment segment, ResidentObject resident) {
        try (var _ = local.loop.lock()) {
            segment.callChain().pop(segment.monitorName(resident));
            if (!isDeadWaiter(segment)) {
                withdraw(segment, resident);
            }
        }
    }

    /** A step: done once the segment is the holder, and may run. */
    public boolean hold(ThreadSegment segment, ResidentObject resident) {
        checkSignals(segment, resident);
        if (!take(segment, resident) || !causality.exchangeDeps(segment, resident)) {
            return false;
        }
        segment.callChain().push(local.self, segment.monitorName(resident));
        return true;
    }

    /** Part of a step: throws {@link CancellationException} if a cancel or a limit ends the entry. */
    public void checkSignals(ThreadSegment segment, ResidentObject resident) {
        SegmentSignals signals = segment.signals();
        if (signals != null) {
            boolean isHeld =
                    resident.holder() == null ? heldByStuckThread.test(resident.ref) : resident.holder() != segment;
            // A hook or a constructor keeps the thread out as a holder does.
            signals.checkEntry(resident.ref, isHeld || (resident.maker() != null && resident.maker() != segment));
        }
    }

    /** A step: done once the segment is the holder. */
    public boolean take(ThreadSegment segment, ResidentObject resident) {
        if (resident.holder() == null) {
            if (heldByStuckThread.test(resident.ref)) {
                local.retryLater(segment); // held on an earlier owner, by a thread that may still run
                return false;
            }
            grant(segment, resident);
        } else if (resident.holder() != segment && segment.awaitedMonitor() == null) {
            if (segment.death() == null && resident.holder().death() == null && heldByStuckThread.test(resident.ref)) {
                local.retryLater(segment); // it passed on while that thread's member was evicted; the queue must end
                return false;
            }
            resident.putInLine(segment, Place.QUEUED);
            meters.contends(segment, resident);
            if (segment.frame() != null) {
                FrameUpdates.queues(segment.frame());
            }
        }
        if (segment.transaction() != null
                && resident.holder() != segment
                && segment.death() == null
                && segment.releasedMonitor() == null) {
            segment.upcalls.mayDeadlock(segment);
        }
        return resident.holder() == segment;
    }

    /** The outermost exit. The monitor is left even if the state cannot be saved. */
    public void exit(ThreadSegment segment, ResidentObject resident) {
        try {
            saves.release(segment, resident);
        } finally {
            try (var _ = local.loop.lock()) {
                segment.callChain().pop(segment.monitorName(resident));
                if (segment.death() == null) {
                    Causality.exchangeDepsOnExit(segment, resident);
                    free(segment, resident);
                }
            }
        }
        segment.checkAlive();
    }

    /** Begins {@code Object.wait} with its release. Null, with the status cleared, if an interrupt has come first. */
    public @Nullable Wait beginWait(ThreadSegment segment, ResidentObject resident, long nanos) {
        try (var _ = local.loop.lock()) {
            segment.checkAlive();
            if (segment.clearInterrupt()) {
                return null;
            }
        }
        saves.release(segment, resident);
        return new Wait(segment, resident, nanos);
    }

    /**
     * Returns true once the waiter has the monitor again.
     *
     * @param unwinds whether it returns false rather than park among the waiters. It must then be called again when the segment is woken
     */
    public boolean await(Wait wait, boolean unwinds) {
        ThreadSegment segment = wait.segment;
        boolean isOver = true;
        try {
            while (!segment.attempt(wait::step)) {
                if (unwinds && segment.place().isWaiting() && !segment.isInterrupted()) {
                    isOver = false;
                    return false;
                }
                segment.park();
            }
            unlocked.holding(segment, wait.resident);
            return true;
        } catch (ThreadFailedError e) {
            try (var _ = local.loop.lock()) {
                endWaitOfDead(segment);
            }
            throw e;
        } finally {
            if (isOver && wait.timer != null) {
                try (var _ = local.loop.lock()) {
                    wait.timer.cancel();
                }
            }
        }
    }

    /**
     * The waiter's object has gone home, so it stops waiting here, and leaves that many entries into the monitor. Returns what is left of its
     * limit, or 0 if it has none.
     */
    public long depart(Wait wait, int holds) {
        ThreadSegment segment = wait.segment;
        try {
            segment.await(() -> true); // it may have slept through a fault, or past its voucher
        } finally {
            try (var _ = local.loop.lock()) {
                Monitor.leaveLine(segment);
                segment.setReleasedMonitor(null);
                for (int i = 0; i < holds; i++) {
                    segment.callChain().pop(segment.monitorName(wait.resident));
                }
                if (wait.timer != null) {
                    wait.timer.cancel();
                }
            }
        }
        return wait.nanos == 0 ? 0 : Math.max(1, wait.nanos - (local.loop.nanoTime() - wait.sinceNanos));
    }

    /**
     * Part of a step, which takes back a {@link #depart} on the object's next owner. {@link #await} must follow.
     *
     * @param isInTime false if the waiter may have missed a notification. Its wait then ends, as any may in Java
     */
    public Wait rejoin(ThreadSegment segment, ResidentObject resident, int holds, long nanos, boolean isInTime) {
        for (int i = 0; i < holds; i++) {
            segment.callChain().push(local.self, segment.monitorName(resident));
        }
        Wait wait = new Wait(segment, resident, nanos);
        wait.standInLine();
        wait.timedOut = !isInTime;
        return wait;
    }

    /** One call of {@code Object.wait}. */
    public final class Wait {
        private final ThreadSegment segment;
        private final ResidentObject resident;
        private final long nanos;
        private Loop.@Nullable Timer timer;
        private long sinceNanos;
        private boolean begun;
        private boolean timedOut;
        private boolean interrupted;

        Wait(ThreadSegment segment, ResidentObject resident, long nanos) {
            this.segment = segment;
            this.resident = resident;
            this.nanos = nanos;
        }

        /**
         * Whether an interrupt has ended it. The status is then cleared. A waiter that is both notified and interrupted returns
         * normally with the status set, so that no notification is lost.
         */
        public boolean wasInterrupted() {
            return interrupted;
        }

        /** Whether the waiter could go on at once: it has been given the monitor, or an interrupt or its limit has come while that is free. */
        public boolean isOver() {
            return segment.place().isWaiting()
                    ? resident.holder() == null && (timedOut || segment.isInterrupted())
                    : resident.holder() == segment && !segment.isInterrupted();
        }

        /** In place of {@link Monitors#await}, for a wait that {@link #isOver}. An attempt has run what follows it, and has had its interrupt. */
        public void skip() {
            segment.setReleasedMonitor(null);
            segment.clearInterrupt();
            if (timer != null) {
                timer.cancel();
            }
        }

        private void standInLine() {
            begun = true;
            segment.setReleasedMonitor(resident);
            resident.putInLine(segment, nanos > 0 ? Place.TIMED_WAITING : Place.WAITING);
            meters.awaits(segment);
            if (nanos > 0) {
                sinceNanos = local.loop.nanoTime();
                timer = local.loop.schedule(Math.min(nanos, Long.MAX_VALUE / 4), () -> {
                    timedOut = true;
                    segment.wake();
                });
            }
        }

        private boolean step() {
            if (!begun) {
                Causality.exchangeDepsOnExit(segment, resident);
                free(segment, resident);
                standInLine();
            }
            if (segment.place().isWaiting()) {
                interrupted = segment.isInterrupted();
                if (!interrupted && !timedOut) {
                    return false;
                }
                Monitor.leaveLine(segment);
            }
            if (!take(segment, resident) || !causality.exchangeDeps(segment, resident)) {
                return false;
            }
            segment.setReleasedMonitor(null);
            if (interrupted) {
                segment.clearInterrupt();
            }
            return true;
        }
    }

    /** The segment's own thread or a {@link #reclaim} may be the first to find that it has died in {@code wait}. */
    private void endWaitOfDead(ThreadSegment segment) {
        ResidentObject resident = segment.releasedMonitor();
        if (resident != null && !resident.loan().hasLeft()) { // a stub runs no handler
            segment.setReleasedMonitor(null);
            residents.use(resident);
            withdraw(segment, resident);
            resident.countDeadWaiters(1);
            deadWaiters.put(segment, new DeadWaiter(resident, new ArrayList<>(1)));
        }
    }

    /**
     * Returns whether the dead segment has the monitor of that name, which it has entered. If it died waiting and another
     * thread has it, it joins the queue, and the action runs when its turn comes.
     */
    public boolean reclaim(ThreadSegment segment, long name, Runnable whenHeld) {
        endWaitOfDead(segment);
        DeadWaiter waiter = deadWaiters.get(segment);
        if (waiter == null || segment.monitorName(waiter.resident) != name) {
            return true;
        }
        ResidentObject resident = waiter.resident;
        if (resident.holder() == null) {
            grant(segment, resident); // even if it is listed as stuck, since that is for this very thread
        } else if (!take(segment, resident)) {
            waiter.whenHeld.add(whenHeld);
        }
        return resident.holder() == segment;
    }

    public boolean isDeadWaiter(ThreadSegment segment) {
        return deadWaiters.containsKey(segment);
    }

    /** The segment is fenced. */
    public void forgetDeadWaiter(ThreadSegment segment) {
        DeadWaiter waiter = deadWaiters.remove(segment);
        if (waiter != null) {
            Monitor.leaveLine(segment);
            waiter.resident.countDeadWaiters(-1);
            residents.leave(waiter.resident);
        }
    }

    /**
     * Takes a segment that has failed out of line. It has run no code under this hold, so it may give that up at once.
     */
    private void withdraw(ThreadSegment segment, ResidentObject resident) {
        boolean notified =
                segment.place() == Place.NOTIFIED || (resident.holder() == segment && resident.wasHolderNotified());
        if (resident.holder() == segment) {
            free(segment, resident);
        }
        Monitor.leaveLine(segment);
        if (notified) {
            signal(resident, false);
        }
    }

    /** Moves one waiter, or all, to the queue. A step that is always done. */
    public boolean signal(ResidentObject resident, boolean all) {
        for (ThreadSegment waiter = resident.firstWaiter(); waiter != null; waiter = resident.firstWaiter()) {
            resident.putInLine(waiter, Place.NOTIFIED);
            if (resident.holder() == null) {
                grant(waiter, resident);
            } else {
                meters.awaits(waiter);
            }
            if (!all) {
                break;
            }
        }
        return true;
    }

    /** The fencing token of the segment's hold. */
    public long token(ThreadSegment segment, ResidentObject resident) {
        segment.await(() -> resident.token() != 0 || tokens.give(segment, resident));
        return resident.token();
    }

    /** Under the lock: whether the hold with that token was on this owner, which has then seen how it ended. */
    public boolean gave(long token, ResidentObject resident) {
        return tokens.isFromHere(token, resident);
    }

    /** Passes the monitor to the next in line. */
    public void free(ThreadSegment segment, ResidentObject resident) {
        residents.endedHolds.add(resident.ref);
        ThreadSegment next = resident.endHold(segment);
        if (next != null) {
            meters.dequeued(next);
            grant(next, resident);
        }
        residents.leave(resident);
    }

    /** Moves a dead segment's hold, with its unsaved writes, to the thread that will undo them. */
    public void transfer(ThreadSegment from, ThreadSegment to, ResidentObject resident) {
        resident.transferHold(from, to);
    }

    /** The monitor is free, no stuck thread has it, and the segment needs no waking. */
    public void takeFree(ThreadSegment segment, ResidentObject resident) {
        residents.use(resident);
        resident.beginHold(segment);
        resident.holdBegun();
    }

    private void grant(ThreadSegment segment, ResidentObject resident) {
        takeFree(segment, resident);
        segment.wake();
        DeadWaiter waiter = segment.death() == null ? null : deadWaiters.get(segment);
        if (waiter != null) {
            waiter.whenHeld.forEach(Runnable::run);
        }
    }
}
