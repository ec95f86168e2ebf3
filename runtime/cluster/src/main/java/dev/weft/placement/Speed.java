package dev.weft.placement;

import java.util.Locale;

/** How a node keeps up, as {@link SlowNodes} has judged. Only a node of the usual speed is given primaries, or tracks threads. The order is stored. */
public enum Speed {
    USUAL,
    /** It runs, but has more work than it can do. It keeps the shard of its hottest object, and others make way. */
    BEHIND,
    /** Its time is withheld, or its disk or network is slow. It leads no shard that another can, and saves do without it. */
    SLOW;

    public static Speed of(int ordinal) {
        if (ordinal >= values().length) {
            throw new IllegalArgumentException("malformed input: a node's speed " + ordinal);
        }
        return values()[ordinal];
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
