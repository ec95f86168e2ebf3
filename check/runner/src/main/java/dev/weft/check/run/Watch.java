package dev.weft.check.run;

import dev.weft.check.record.Clock;
import dev.weft.check.record.Event;
import dev.weft.check.record.RecordFile;
import dev.weft.check.record.Recorder;
import dev.weft.config.ClusterConfig;
import dev.weft.membership.client.Admin;
import dev.weft.membership.client.AdminException;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.Departure;
import dev.weft.placement.Layout;
import dev.weft.placement.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Follows the cluster's status as an operator could: records when it is ready, the shards' owners and evictions, and knows who leads. */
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
    private volatile Layout shards = Layout.EMPTY;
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

    /** The other copies of most of the shards that the node was last seen to lead. */
    public List<String> backupsOf(String node) {
        Layout layout = shards;
        IntFunction<String> name = id -> layout.nodes().get(id).name();
        Map<List<String>, Long> counts = IntStream.range(0, layout.count())
                .mapToObj(layout::entry)
                .filter(entry -> entry.primary() != Node.NONE
                        && name.apply(entry.primary()).equals(node))
                .map(entry -> entry.voters()
                        .intStream()
                        .filter(id -> id != entry.primary())
                        .mapToObj(name)
                        .sorted()
                        .toList())
                .collect(Collectors.groupingBy(backups -> backups, Collectors.counting()));
        return counts.keySet().stream().max(Comparator.comparing(counts::get)).orElse(List.of());
    }

    private void follow() {
        long lastLook = clock.now();
        while (!closed) {
            try {
                long asked = clock.now();
                note(admin.status(LIMIT), asked);
                note(admin.view(LIMIT).shards(), lastLook);
                lastLook = asked;
            } catch (AdminException e) {
                // No controller answers during some faults. Evictions are still listed when one does.
            }
            LockSupport.parkNanos(GAP.toNanos());
        }
    }

    private void note(Layout layout, long lastLook) {
        List<String> owners = owners(layout);
        if (!owners.equals(owners(shards))) {
            recorder.add(new Event.Owners(lastLook, clock.now(), owners));
        }
        shards = layout;
    }

    private static List<String> owners(Layout layout) {
        return IntStream.range(0, layout.count())
                .map(shard -> layout.entry(shard).primary())
                .mapToObj(id -> id == Node.NONE ? "" : layout.nodes().get(id).name())
                .toList();
    }

    private void note(ClusterStatus status, long asked) {
        if (status.ready()) {
            recorder.add(new Event.Ready(asked));
        }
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
