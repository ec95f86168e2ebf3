package dev.weft.placement;

import java.util.stream.Stream;

/** Whether one node's disk, or its network, keeps being far slower than is typical. Times are in milliseconds. */
final class TripTimes {
    private static final int TIMES_TYPICAL = 8;

    /** Its trips must have been slow for this much longer than they have been quick. */
    private static final double MOST_SLOW = 5_000;

    /** Time with no trip counts as this much of a quick one, since a slow disk finishes few. */
    private static final double IDLE_WEIGHT = 0.125;

    /** A node that has made no trip for this long says nothing of what is typical. */
    private static final long FRESH = 2_000;

    private final double least;
    private double mean;
    private long age = FRESH;
    private double slowFor;

    /** @param least a shorter trip is never slow */
    TripTimes(double least) {
        this.least = least;
    }

    /** The median of those that have lately made a trip. */
    static double typical(Stream<TripTimes> nodes) {
        return Symptoms.median(nodes.filter(node -> node.age < FRESH).toList(), node -> node.mean);
    }

    /** Those trips have ended in that much time. */
    void hear(Trips news, long millis) {
        mean = news.count() > 0 ? news.meanMicros() / 1e3 : mean;
        age = news.count() > 0 ? 0 : age + millis;
    }

    /** Follows each {@link #hear}, with the same time. */
    void weigh(double typical, long millis, boolean mayBeSlow) {
        boolean isSlow = mayBeSlow && mean >= Math.max(least, TIMES_TYPICAL * typical);
        double weight = age > 0 ? -IDLE_WEIGHT : isSlow ? 1 : -1;
        slowFor = Math.clamp(slowFor + weight * Math.min(millis, FRESH), 0, MOST_SLOW);
    }

    boolean isSlow() {
        return slowFor == MOST_SLOW;
    }

    boolean isTroubled() {
        return slowFor >= MOST_SLOW / 2;
    }

    long meanMillis() {
        return Math.round(mean);
    }
}
