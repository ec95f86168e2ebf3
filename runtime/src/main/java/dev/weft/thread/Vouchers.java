package dev.weft.thread;

import dev.weft.model.Ref;
import dev.weft.thread.Message.Chase;
import dev.weft.thread.Message.Underway;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Lifts a thread's {@link Deadlines} once there is evidence that no fault is what takes the time: its head runs
 * application code, waits for a monitor or a constructor, or queues behind other work.
 *
 * <p>Invariant: while any member times a call of the thread, the head is {@linkplain Strand#watched watched}, or a chase
 * is on its way to the head, or {@link Underway} is on its way to that member.
 */
final class Vouchers {
    /** A short call on a cold node is seen running at a few ticks. */
    private static final int TICKS_UNDERWAY = 5;

    /** Steps that lie further apart are no loop, but a few calls that a fault lets through one by one. */
    private static final int TICKS_BETWEEN_STEPS = 7;

    /** The returns of a chain no deeper than this cannot be what takes the time. */
    private static final int FEW_CALLS = 8;

    private static final int TICKS_QUEUED = 15;

    /** A member that has just joined is slow because of the fault that it is back from. */
    private static final int TICKS_COLD = 100;

    /** What this member has seen of a watched thread, over all its visits. */
    private static final class Evidence {
        /** A fault has delayed it already, so a queue here does not get it more time. */
        private boolean touched;

        private int steps;
        private int ticksUnderway;
        private int ticksWithSteps;
        private int ticksSinceStep;
        private int ticksQueued;

        private boolean isEnough() {
            return ticksUnderway + ticksWithSteps >= TICKS_UNDERWAY || ticksQueued >= TICKS_QUEUED;
        }
    }

    private final Site site;
    private final Map<Strand, Evidence> watched = new LinkedHashMap<>();
    private long ticks;

    Vouchers(Site site) {
        this.site = site;
    }

    /** The head is here, in a call that has been delayed that long. */
    void watch(Strand strand, int delayMillis) {
        strand.watched = true;
        Evidence evidence = watched.get(strand);
        if (evidence == null) {
            evidence = new Evidence();
            evidence.steps = steps(strand);
            watched.put(strand, evidence);
        }
        evidence.touched |= delayMillis * Limits.MILLI > Limits.TICK_NANOS || ticks < TICKS_COLD;
    }

    /** As {@link #watch}, for a head that has just come. One that only passes through is seldom here at a tick. */
    void arrived(Strand strand, int delayMillis) {
        if (!vouchIf(hasEnoughEvidence(strand), strand)) {
            watch(strand, delayMillis);
        }
    }

    /** It follows the calls to the head, as an interrupt does. Each member on the way keeps it for the head's return. */
    void chased(Chase chase) {
        Strand strand = site.strands.get(chase.thread());
        if (strand == null || strand.death != null) {
            return;
        }
        if (strand.head) {
            watch(strand, 0);
        } else if (strand.outcall != null) {
            strand.watched = true;
            site.send(strand.outcall.target, chase);
        }
    }

    /** The head of a watched thread begins an operation here. */
    void settingOut(Strand strand, Op op) {
        vouchIf(op.isForShard() || hasEnoughEvidence(strand), strand);
    }

    private boolean hasEnoughEvidence(Strand strand) {
        Evidence evidence = watched.get(strand);
        return evidence != null && evidence.isEnough();
    }

    private boolean vouchIf(boolean earned, Strand strand) {
        if (earned) {
            watched.remove(strand);
            vouch(strand);
        }
        return earned;
    }

    void told(Underway underway) {
        Strand strand = site.strands.get(underway.thread());
        if (strand != null) {
            site.deadlines.lift(strand);
            if (!strand.head) {
                watched.remove(strand);
            }
        }
    }

    void tick() {
        ticks++;
        watched.entrySet().removeIf(entry -> isSettled(entry.getKey(), entry.getValue()));
    }

    private boolean isSettled(Strand strand, Evidence evidence) {
        if (strand.death != null || site.strands.get(strand.id) != strand) {
            return true;
        }
        if (!strand.head) {
            gather(strand, evidence, strand);
            return strand.outcall == null;
        }
        gather(strand, evidence, makerFor(strand));
        boolean isOutside = strand.life != null && !strand.isInside() && !site.deadlines.isTimed(strand);
        boolean settled = !strand.watched || isOutside || strand.awaited != null || evidence.isEnough();
        if (settled && strand.watched) {
            vouch(strand);
        }
        return settled;
    }

    /** The thread that makes the object that this one is calling, or else this one. */
    private Strand makerFor(Strand strand) {
        Ref ref = strand.latestTarget;
        Cell cell = ref == null ? null : site.cells.get(ref);
        return cell == null || cell.maker == null ? strand : cell.maker;
    }

    private static void gather(Strand strand, Evidence evidence, Strand maker) {
        int steps = steps(strand) + (maker == strand ? 0 : steps(maker));
        boolean makerIsBusy = maker != strand && (!maker.head || isInApplication(maker));
        if (makerIsBusy || isInApplication(strand)) {
            evidence.ticksUnderway++;
        } else if (steps != evidence.steps) {
            evidence.ticksWithSteps++;
            evidence.ticksSinceStep = 0;
        } else if (!evidence.touched && (isQueued(strand) || isQueued(maker))) {
            evidence.ticksQueued++;
        } else if (++evidence.ticksSinceStep == TICKS_BETWEEN_STEPS) {
            evidence.ticksWithSteps = 0;
        } else if (strand.vigil != null && evidence.ticksWithSteps > 0) {
            evidence.ticksWithSteps--; // it waits for a save
        }
        evidence.steps = steps;
    }

    /** It changes whenever the thread gets on. A deep chain that unwinds makes no calls, but loses depth. */
    private static int steps(Strand strand) {
        return strand.sinceDepthCheck - (Math.max(strand.depth, FEW_CALLS) << Short.SIZE);
    }

    private void vouch(Strand strand) {
        strand.watched = false;
        site.deadlines.lift(strand);
        LongOpenHashSet callers = new LongOpenHashSet();
        for (int i = 0; i < strand.footprint.size(); i++) {
            long member = strand.footprint.member(i);
            if (member != site.self && callers.add(member)) {
                site.send(member, new Underway(strand.id));
            }
        }
    }

    /** Whether it computes, sleeps or waits for another object, rather than for the runtime or for its turn. */
    private static boolean isInApplication(Strand strand) {
        Thread thread = strand.thread;
        if (strand.isBlocked() || thread == null || !strand.head) {
            return strand.awaited != null;
        }
        boolean onOwnScheduler = strand.life != null && strand.life.ordinary;
        return strand.mounted
                || onOwnScheduler
                || (strand.frame != null && strand.filling == null && thread.getState() != Thread.State.RUNNABLE);
    }

    static boolean isQueued(Strand strand) {
        return strand.head && strand.thread != null && strand.thread.getState() == Thread.State.RUNNABLE;
    }
}
