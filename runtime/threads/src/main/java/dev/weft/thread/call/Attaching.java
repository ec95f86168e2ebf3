package dev.weft.thread.call;

import java.util.SplittableRandom;

/**
 * Whether a head gets a segment and a Java thread although it could go on without. The system property {@value #PROPERTY} says so:
 * {@code never}, {@code always} or {@code random}. No reply or saved state may depend on it. The last two only cost time, and are for
 * tests, and for telling whether a fault lies with {@link PassingHeads}; see {@code journal/core.md}.
 */
final class Attaching {
    static final String PROPERTY = "weft.attachThreads";

    private static final int OUT_OF = 8;

    /** At random, each member has one of these, so that heads meet both long runs without a segment and short ones. */
    private static final int[] RANDOM_ODDS = {0, 1, 0, 3};

    private final int odds;

    /** The simulation needs the same draws in each run of a seed. */
    private final SplittableRandom random;

    Attaching(long member) {
        random = new SplittableRandom(member);
        String choice = System.getProperty(PROPERTY, "never");
        odds = switch (choice) {
            case "never" -> 0;
            case "always" -> OUT_OF;
            case "random" -> RANDOM_ODDS[Math.floorMod(member, RANDOM_ODDS.length)];
            default -> throw new IllegalArgumentException(PROPERTY + " is never, always or random, not " + choice);
        };
    }

    /** Asked at each point at which the head could be listed. Under the lock. */
    boolean isDue() {
        return odds != 0 && random.nextInt(OUT_OF) < odds;
    }
}
