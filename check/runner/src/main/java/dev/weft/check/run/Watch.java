package dev.weft.check.run;

import dev.weft.check.record.Clock;
import dev.weft.check.record.Event;
import dev.weft.check.record.RecordFile;
import dev.weft.check.record.Recorder;
import dev.weft.config.ClusterConfig;
import dev.weft.membership.Admin;
import dev.weft.membership.AdminException;
import dev.weft.membership.ClusterStatus;
import dev.weft.membership.Departure;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/** Follows the cluster's status as an operator could: records the evictions of nodes, and knows who leads. */
public final class Watch implements AutoCloseable {
    private static final Duration GAP = Duration.ofMillis(250);
    private static final Duration LIMIT = Duration.ofSeconds(1);
    private static final String NODE = "node ";

    private final Admin admin;
    private final Clock clock;
    private final Recorder recorder;
    private final Set<Long> departed = new HashSet<>();
    private final Thread thread;
    private volatile int leader;
    private volatile boolean closed;

    public Watch(ClusterConfig config, Workload workload) throws IOException {
        admin = Admin.connect(config);
        clock = workload.clock();
        admin.awaitReady(Duration.ofMinutes(1)).evictions().forEach(earlier -> departed.add(earlier.incarnation()));
        recorder = new Recorder(workload.folder().resolve("watch" + RecordFile.SUFFIX), "watch", _ -> {});
        thread = Thread.ofPlatform().name("watch").daemon().start(this::follow);
    }

    /** The controller that was last seen to lead. */
    public String leader() {
        return "controller-" + (leader + 1);
    }

    private void follow() {
        while (!closed) {
            try {
                note(admin.status(LIMIT));
            } catch (AdminException e) {
                // No controller answers during some faults. Evictions are still listed when one does.
            }
            LockSupport.parkNanos(GAP.toNanos());
        }
    }

    private void note(ClusterStatus status) {
        if (status.leader() >= 0) {
            leader = status.leader();
        }
        for (Departure departure : status.evictions()) {
            if (departure.title().startsWith(NODE) && departed.add(departure.incarnation())) {
                recorder.add(
                        new Event.Evicted(departure.title().substring(NODE.length()), clock.now(), departure.reason()));
            }
        }
    }

    @Override
    public void close() {
        closed = true;
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        recorder.close();
        admin.close();
    }
}
