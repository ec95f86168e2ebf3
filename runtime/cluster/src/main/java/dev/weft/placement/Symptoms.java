package dev.weft.placement;

import java.util.List;
import java.util.function.ToDoubleFunction;

/** What one incarnation's {@link Lag} has lately shown, beside that of the typical node. Times are in milliseconds. */
final class Symptoms {
    /** A node stalls once it has stood still for this much more than it is allowed to. That takes several gaps, however long they are. */
    private static final double MOST_STALLED = 1_000;

    /** It may stand still for this share of the time, and for a multiple of the typical node's share. */
    private static final double ALLOWED_SHARE = 0.08;

    private static final int TIMES_TYPICAL_SHARE = 2;

    /** In a full cluster, a node that nearly always wants a core may stand still for this share instead. It is queueing with the others. */
    private static final double CROWDED_SHARE = 0.25;

    private static final double FULL_LOAD = 0.8;

    /** A node lags while work waits this long, and many times as long as on the typical node. */
    private static final double LONG_WAIT = 100;

    private static final int TIMES_TYPICAL_WAIT = 8;

    /** If the typical node is busier than this, the cluster is full or cold. Its queue then gathers at one node merely by chance. */
    private static final double MOST_TYPICAL_LOAD = 0.5;

    /** A process that is younger than these is loading and compiling its code. */
    private static final long AGE_TO_STALL = 5_000;

    private static final long AGE_TO_STALL_IF_FULL = 30_000;
    private static final long AGE_TO_LAG = 15_000;

    private static final double MOST_LAGGED = 10_000;

    /** The means go by about this much of the past. */
    private static final double MEMORY = 2_000;

    /** A queue that shrinks more slowly than in this time is as good as standing. */
    private static final double MEMORY_OF_WORST = 60_000;

    /** Shorter trips are within what sound disks take, and networks between zones. */
    private static final double LONG_COMMIT = 20;

    private static final double LONG_ROUND_TRIP = 50;

    /** The medians of some nodes' means. */
    record Typical(double stalledShare, double meanWait, double load, double commit, double roundTrip) {
        /** A node that has been relieved has no queue and no load, but still shows how much its host withholds. */
        static Typical of(List<Symptoms> all, List<Symptoms> unrelieved) {
            return new Typical(
                    median(all, node -> node.stalledShare),
                    median(unrelieved, node -> node.meanWait),
                    median(unrelieved, node -> node.load),
                    TripTimes.typical(all.stream().map(node -> node.disk)),
                    TripTimes.typical(all.stream().map(node -> node.network)));
        }

        @Override
        public String toString() {
            return "work waits " + Math.round(meanWait) + " ms, " + Math.round(100 * stalledShare) + "% stalled, "
                    + Math.round(100 * load) + "% busy, commits of " + Math.round(commit) + " ms, round trips of "
                    + Math.round(roundTrip) + " ms";
        }
    }

    final TripTimes disk = new TripTimes(LONG_COMMIT);
    final TripTimes network = new TripTimes(LONG_ROUND_TRIP);

    private Lag last;

    /** What has been reported since the last {@link #weigh}. */
    private Lag news = Lag.NONE;

    private double stalledShare;
    private double meanWait;
    private double ran;
    private double load;

    private double stalled;
    private double lagged;
    private boolean lags;
    private double worstWait;
    private long wellFor;

    Symptoms(Lag first) {
        last = first;
    }

    static <T> double median(List<T> nodes, ToDoubleFunction<T> measure) {
        double[] sorted = nodes.stream().mapToDouble(measure).sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
    }

    void hear(Lag now) {
        if (now.millis() <= last.millis()) {
            news = Lag.NONE;
            return;
        }
        news = now.since(last);
        last = now;
        stalledShare = blend(stalledShare, news.stalledMillis());
        meanWait = blend(meanWait, news.waitArea());
        ran = blend(ran, news.ranMillis());
        load = blend(load, news.wantedMillis());
        disk.hear(news.disk(), news.millis());
        network.hear(news.network(), news.millis());
    }

    private double blend(double mean, long sum) {
        return mean + (sum - mean * news.millis()) / Math.max(MEMORY, (double) news.millis());
    }

    /** @param isSettled false while the cluster gets over the loss of a node, when queues say little */
    void weigh(Typical typical, boolean isSettled) {
        long millis = news.millis();
        if (millis == 0) {
            return;
        }
        boolean isFull = typical.load >= MOST_TYPICAL_LOAD;
        boolean isCold = last.millis() < (isFull ? AGE_TO_STALL_IF_FULL : AGE_TO_STALL);
        boolean isCrowded = isFull && load >= FULL_LOAD;
        double allowed =
                ((isCrowded ? CROWDED_SHARE : ALLOWED_SHARE) + TIMES_TYPICAL_SHARE * typical.stalledShare) * millis;
        stalled = isCold ? 0 : Math.clamp(stalled + news.stalledMillis() - allowed, 0, MOST_STALLED);
        lags = isSettled
                && last.millis() >= AGE_TO_LAG
                && !isFull
                && news.waitArea() >= Math.max(LONG_WAIT, TIMES_TYPICAL_WAIT * typical.meanWait) * millis;
        lagged = Math.clamp(lagged + (lags ? millis : -millis), 0, MOST_LAGGED);
        worstWait = lagged == 0 ? 0 : Math.max(meanWait, worstWait * Math.exp(-millis / MEMORY_OF_WORST));
        disk.weigh(typical.commit, millis, isSettled && !isCold);
        network.weigh(typical.roundTrip, millis, isSettled && !isCold);
        wellFor = isTroubled() ? 0 : wellFor + millis;
    }

    boolean stalls() {
        return stalled == MOST_STALLED;
    }

    /** Whether it lags now, has for that much longer than it has kept up, and is not catching up. */
    boolean hasLaggedFor(long millis) {
        return lags && lagged >= millis && meanWait >= 0.9 * worstWait;
    }

    /** Whether it shows more than one hiccup would. */
    boolean isTroubled() {
        return stalled >= MOST_STALLED / 2 || lagged >= MEMORY || disk.isTroubled() || network.isTroubled();
    }

    long wellFor() {
        return wellFor;
    }

    /** The share of the time in which its loop has wanted a core that it has had one. */
    double shareOfCore() {
        return load <= 0 ? 1 : ran / load;
    }

    double meanWait() {
        return meanWait;
    }

    /** Whether its callers suffer, be that its fault or the cluster's. */
    boolean isNoticeable() {
        return isTroubled() || meanWait >= LONG_WAIT;
    }

    Typical means() {
        return new Typical(stalledShare, meanWait, load, (double) disk.meanMillis(), (double) network.meanMillis());
    }

    int hotShard() {
        return last.hotShard();
    }
}
