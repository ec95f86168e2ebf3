package dev.weft.member;

import dev.weft.member.CoreTable.Claim;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a loop's leader is bound, and to which core. It is asked several times a second. */
final class CoreChoice {
    private static final int NONE = -1;

    /** A leader that uses less of a core finds little left in its caches, wherever it wakes. */
    private static final double LEAST_SHARE = 0.08;

    /** To be bound shortens its waits, and so may end its pacing for a while. */
    private static final long PACED_NANOS = 2_000_000_000L;

    /** A move must find this much more room, or noise would move the leaders about. */
    private static final double WORTH_MOVING = 0.1;

    /** A leader that runs or waits for this much of its time hardly sleeps, and is left to the kernel for a while. */
    private static final double STARVED = 0.97;

    private static final long REST_NANOS = 1_000_000_000L;

    // A leader is behind a stranger if it waits for this much of its time, and the others on its core explain this much
    // too little.
    private static final double LONG_WAIT = 0.45;
    private static final double UNEXPLAINED_WAIT = 0.15;

    // It leaves once that holds in this share of about so many looks, which a collection does not last.
    private static final double MOSTLY = 0.6;
    private static final int LOOKS_FOR_STRANGER = 8;

    /** Its rest doubles up to this, for as long as it meets a stranger again within that time. */
    private static final long LONGEST_REST_NANOS = 16_000_000_000L;

    private int core = NONE;
    private long pacedNanos;
    private long restsUntilNanos;

    /** The core that it has left to a stranger, until its rest is over. */
    private int fled = NONE;

    private long fledForNanos = REST_NANOS;
    private long fledUntilNanos;

    /** For this share of the time since the last look it has waited for its core. */
    private double waited;

    // Moving means of the leader's time: on a core, on one or waiting for one, and behind strangers.
    private double running;
    private double awake;
    private double behindStrangers;

    CoreChoice(long now) {
        pacedNanos = now - PACED_NANOS;
        restsUntilNanos = now;
        fledUntilNanos = now - LONGEST_REST_NANOS;
    }

    /** Since the last look the leader has had a core for that share of the time, and has waited for one for that share. */
    void saw(long now, boolean isPaced, double ranShare, double waitedShare) {
        waited = waitedShare;
        running += (ranShare - running) / 3;
        awake += (ranShare + waitedShare - awake) / 3;
        if (isPaced) {
            pacedNanos = now;
        }
        if (now - fledUntilNanos >= 0) {
            fled = NONE;
        }
        if (core != NONE && awake > STARVED) {
            rest(now);
        } else if (!wantsCore(now)) {
            leave();
        }
    }

    /** Leaves it to the kernel for a while. */
    void rest(long now) {
        restsUntilNanos = now + REST_NANOS;
        leave();
    }

    private void leave() {
        core = NONE;
        behindStrangers = 0;
    }

    boolean wantsCore(long now) {
        return now - pacedNanos < PACED_NANOS
                && now - restsUntilNanos >= 0
                && fled == NONE
                && running >= LEAST_SHARE
                && awake <= STARVED;
    }

    /** Its core, or the one that it keeps others from. Null if it has neither. */
    @Nullable
    Claim claim() {
        return core != NONE ? new Claim(core, running, true) : fled != NONE ? new Claim(fled, running, false) : null;
    }

    /**
     * Takes the core of which others have claimed least, unless its own is nearly as good. Ties go to the first from {@code start} on.
     * If a stranger fills its own, it takes none.
     */
    void choose(long now, BitSet cores, List<Claim> claims, int start) {
        if (core != NONE && meetsStranger(claims)) {
            boolean isAgain = now - fledUntilNanos < LONGEST_REST_NANOS;
            fledForNanos = Math.min(LONGEST_REST_NANOS, 2 * (isAgain ? fledForNanos : REST_NANOS));
            fledUntilNanos = now + fledForNanos;
            fled = core;
            leave();
            return;
        }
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
            leave();
            core = best;
        }
    }

    private boolean meetsStranger(List<Claim> claims) {
        double beyond = waited;
        for (Claim claim : claims) {
            beyond -= claim.core() == core && claim.isBound() ? claim.share() : 0;
        }
        boolean isBehind = waited > LONG_WAIT && beyond > UNEXPLAINED_WAIT;
        behindStrangers += ((isBehind ? 1 : 0) - behindStrangers) / LOOKS_FOR_STRANGER;
        return behindStrangers > MOSTLY;
    }

    /** A much lighter leader counts for little, since it will make way. Otherwise two of those could keep three heavy ones on one core. */
    private double weigh(double share) {
        double ratio = Math.min(1, share / running);
        return share * ratio * ratio * ratio;
    }
}
