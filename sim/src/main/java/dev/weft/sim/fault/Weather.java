package dev.weft.sim.fault;

import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.world.Host;
import dev.weft.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * When and where faults have struck. Safety never asks; only the invariants about time and progress do.
 *
 * <p>The cluster is <em>calm</em> from when it is ready, with all faults healed a while ago, until the next fault that
 * is entitled to fail threads.
 */
public final class Weather {
    /** For complaints and retransmissions to end. */
    private static final long SETTLE_NANOS = 3 * Timeline.SECOND;

    private static final long LOOK_NANOS = 250 * Timeline.MILLI;

    /** One fault. */
    public static final class Storm {
        public final Fault fault;
        public final List<? extends Host> hosts;
        public final long start;

        /** {@code Long.MAX_VALUE} until it is healed. */
        private long end = Long.MAX_VALUE;

        Storm(Fault fault, List<? extends Host> hosts, long start) {
            this.fault = fault;
            this.hosts = hosts;
            this.start = start;
        }

        public boolean lastsUntil(long time) {
            return end >= time;
        }
    }

    private final Cluster cluster;
    private final Timeline timeline;
    private final List<Storm> storms = new ArrayList<>();
    private final List<Consumer<Storm>> listeners = new ArrayList<>();
    private long calmSince = Long.MAX_VALUE;
    private boolean settled;

    public Weather(Cluster cluster) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        look();
    }

    public void onStorm(Consumer<Storm> listener) {
        listeners.add(listener);
    }

    public List<Storm> storms() {
        return storms;
    }

    /** Whether the cluster has been ready since the last fault of any kind. */
    public boolean isSettled() {
        return settled;
    }

    public boolean isCalmSince(long time) {
        return calmSince <= time;
    }

    /** Whether a fault has touched the host since that time, or shortly before. */
    public boolean troubled(Host host, long since) {
        return storms.stream().anyMatch(storm -> storm.lastsUntil(since - SETTLE_NANOS) && storm.hosts.contains(host));
    }

    /** Whether the host has been paused at any time since then, wholly or as far as its threads can tell. */
    public boolean froze(Host host, long since) {
        return storms.stream()
                .filter(storm -> storm.fault == Fault.PAUSE
                        || storm.fault == Fault.STALL
                        || storm.fault == Fault.BLIPS
                        || storm.fault == Fault.BACKLOG)
                .anyMatch(storm -> storm.lastsUntil(since) && storm.hosts.contains(host));
    }

    /** Returns what marks its end. A mild fault may fail no thread, unless another is still being felt. */
    Runnable begin(Fault fault, List<? extends Host> hosts, boolean mild) {
        Storm storm = new Storm(fault, hosts, timeline.now());
        if (!mild || !settled) {
            calmSince = Long.MAX_VALUE;
        }
        settled = false;
        storms.add(storm);
        listeners.forEach(listener -> listener.accept(storm));
        return () -> storm.end = timeline.now();
    }

    private void look() {
        timeline.after(LOOK_NANOS, this::look);
        long healedBy = timeline.now() - SETTLE_NANOS;
        if (!settled
                && storms.stream().noneMatch(storm -> storm.lastsUntil(healedBy))
                && cluster.whyNotReady() == null) {
            settled = true;
            calmSince = Math.min(calmSince, timeline.now());
            timeline.trace(() -> "the cluster has settled");
        }
    }
}
