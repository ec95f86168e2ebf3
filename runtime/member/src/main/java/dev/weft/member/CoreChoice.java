package dev.weft.member;

import dev.weft.member.CoreTable.Claim;
import java.util.BitSet;
import java.util.List;

/** Decides whether a loop's leader is bound, and to which core. It is asked several times a second. */
final class CoreChoice {
    static final int NONE = -1;

    /** A leader that uses less of a core finds little left in its caches, wherever it wakes. */
    static final double LEAST_SHARE = 0.08;

    /** To be bound shortens its waits, and so may end its pacing for a while. */
    static final long PACED_NANOS = 2_000_000_000L;

    /** A move must find this much more room, or noise would move the leaders about. */
    private static final double WORTH_MOVING = 0.1;

    /** A leader that runs or waits for this much of its time hardly sleeps. Its core is too full, perhaps of others' work. */
    private static final double STARVED = 0.97;

    static final long REST_NANOS = 1_000_000_000L;

    private int core = NONE;
    private long pacedNanos;
    private long restsUntilNanos;

    // Moving means of the leader's time: on a core, and on one or waiting for one.
    private double running;
    private double awake;

    CoreChoice(long now) {
        pacedNanos = now - PACED_NANOS;
        restsUntilNanos = now;
    }

    /** Since the last look the leader has had a core for that share of the time, and has waited for one for that share. */
    void saw(long now, boolean isPaced, double ran, double waited) {
        running += (ran - running) / 3;
        awake += (ran + waited - awake) / 3;
        if (isPaced) {
            pacedNanos = now;
        }
        if (core != NONE && awake > STARVED) {
            rest(now);
        } else if (!wantsCore(now)) {
            core = NONE;
        }
    }

    /** Leaves it to the kernel for a while. */
    void rest(long now) {
        restsUntilNanos = now + REST_NANOS;
        core = NONE;
    }

    boolean wantsCore(long now) {
        return now - pacedNanos < PACED_NANOS
                && now - restsUntilNanos >= 0
                && running >= LEAST_SHARE
                && awake <= STARVED;
    }

    /** How much of a core it claims. */
    double share() {
        return running;
    }

    /** Takes the core of which others have claimed least, unless its own is nearly as good. Ties go to the first from {@code start} on. */
    int choose(BitSet cores, List<Claim> claims, int start) {
        double[] taken = new double[cores.length()];
        for (Claim claim : claims) {
            if (claim.core() >= 0 && claim.core() < taken.length) {
                taken[claim.core()] += weigh(claim.share());
            }
        }
        int best = NONE;
        for (int i = 0; i < taken.length; i++) {
            int next = Math.floorMod(start + i, taken.length);
            if (cores.get(next) && (best == NONE || taken[next] < taken[best])) {
                best = next;
            }
        }
        if (core == NONE || !cores.get(core) || taken[best] + WORTH_MOVING < taken[core]) {
            core = best;
        }
        return core;
    }

    /** A much lighter leader counts for little, since it will make way. Otherwise two of those could keep three heavy ones on one core. */
    private double weigh(double share) {
        double ratio = Math.min(1, share / running);
        return share * ratio * ratio * ratio;
    }
}
