package dev.weft.backup;

import dev.weft.membership.Restoration;
import dev.weft.membership.View;
import dev.weft.model.Stamp;
import dev.weft.placement.ShardMap;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.stream.IntStream;

/**
 * How far a cluster's numbers have got: thread IDs are made of epochs, and fencing tokens of terms.
 *
 * <p>A restored cluster must begin above the one that went on after the backup, and above each one that was restored from
 * it before. The file knows nothing of those, so the wall clock stands in for them. It only ever raises the numbers.
 *
 * @param epoch at least the microseconds since {@link #CLOCK_START}, which no cluster's epochs outrun
 */
public record Age(long epoch, int term) {
    private static final Instant CLOCK_START = Instant.parse("2026-01-01T00:00:00Z");

    /**
     * A token has room for 8 million terms in all, so the allowance grows with the root of the backup's age in seconds:
     * 3,840 terms after an hour, and 360,000 after a year.
     */
    private static final int TERMS_PER_ROOT_SECOND = 64;

    /** Leaves the restored cluster a million terms of its own. */
    private static final int HIGHEST_TERM = 7_000_000;

    public static Age of(View view, Instant now) {
        ShardMap map = view.shards();
        return new Age(
                Math.max(view.epoch(), micros(now)),
                IntStream.range(0, map.count()).map(map::term).max().orElse(0));
    }

    /** How far a cluster may have got since. Past the room in a token it is an IllegalArgumentException, fit to print. */
    public Age grownTo(Instant now) {
        return new Age(Math.max(epoch, micros(now)), (int) Math.ceil(termsAt(now)));
    }

    /**
     * Where the fencing tokens of a cluster that is restored now begin. It rises by many changes of a primary each second,
     * and is at most the first stamp of a cluster that goes on from {@link #grownTo}.
     */
    public long firstTokenAt(Instant now) {
        return Stamp.of(Restoration.TERM_MARGIN + 1, 0) + (long) (termsAt(now) * Stamp.of(1, 0));
    }

    private double termsAt(Instant now) {
        double terms = term + TERMS_PER_ROOT_SECOND * Math.sqrt(Math.max(0, micros(now) - epoch) / 1e6);
        if (terms > HIGHEST_TERM) {
            throw new IllegalArgumentException("fencing tokens have no room above those that the backup's cluster may"
                    + " have given out by " + now + "; check this machine's clock");
        }
        return terms;
    }

    private static long micros(Instant time) {
        return ChronoUnit.MILLIS.between(CLOCK_START, time) * 1000;
    }
}
