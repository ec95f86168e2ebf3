package dev.weft.thread;

import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.SaveTracker;
import dev.weft.thread.deadline.Deadlines;
import dev.weft.thread.deadline.Heartbeats;
import dev.weft.thread.deadline.PauseDetector;
import dev.weft.thread.deadline.Vouchers;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.state.ThreadSegments;

/** Gives each tick to the parts that keep time, in order, until all of them are idle. */
final class Ticks {
    /**
     * From this long before the lease ends, running threads read the clock at their polls. So they stop at its very end, even if
     * the tick that is due then comes late. A lease that is renewed on time always has twice as much left.
     */
    private static final long LEASE_WARNING_NANOS = 1_000 * Limits.MILLI;

    private final LocalMember local;
    private final ThreadSegments segments;
    private final SaveTracker saveTracker;
    private final Loans loans;
    private final Origin origin;
    private final PauseDetector pauses;
    private final Deadlines deadlines;
    private final Vouchers vouchers;
    private final Heartbeats heartbeats;
    private boolean ticking;

    Ticks(
            LocalMember local,
            ThreadSegments segments,
            SaveTracker saveTracker,
            Loans loans,
            Origin origin,
            PauseDetector pauses,
            Deadlines deadlines,
            Vouchers vouchers,
            Heartbeats heartbeats) {
        this.local = local;
        this.segments = segments;
        this.saveTracker = saveTracker;
        this.loans = loans;
        this.origin = origin;
        this.pauses = pauses;
        this.deadlines = deadlines;
        this.vouchers = vouchers;
        this.heartbeats = heartbeats;
    }

    /** Each tick is a wake-up, so an idle member has none. Work begins with a message, a view or a new thread. */
    void keepTicking() {
        if (ticking) {
            pauses.runs(local.loop.heldNanos());
        } else {
            ticking = true;
            long now = local.loop.nanoTime();
            pauses.resume(now, local.membership.renewalOverdueNanos(now));
            local.loop.schedule(Limits.TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        if (local.expelled() != null) {
            return;
        }
        boolean lapsing = !local.membership.leasedAt(local.loop.nanoTime() + LEASE_WARNING_NANOS);
        local.setLapsing(lapsing);
        saveTracker.tick();
        pauses.tick(local.loop.nanoTime(), local.loop.isOverloaded());
        deadlines.tick();
        vouchers.expire();
        vouchers.forgetDead();
        heartbeats.tick();
        loans.retry();
        origin.tick();
        local.wakeStalled();
        ticking = lapsing || !isIdle();
        if (ticking) {
            local.loop.schedule(Limits.TICK_NANOS, this::tick);
        }
    }

    private boolean isIdle() {
        return segments.isEmpty() && saveTracker.isIdle() && heartbeats.isIdle() && deadlines.isIdle();
    }
}
