package dev.weft.bench.kestrel;

import dev.weft.Change;
import dev.weft.Feed;
import dev.weft.Retry;
import dev.weft.Weft;
import dev.weft.kestrel.Plan;
import dev.weft.kestrel.Shipment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Measures a feed of all shipments, on a cluster that {@code weft bench} loads or has loaded. See docs/benchmarking.md.
 *
 * <pre>
 * follow SECONDS   prints the lag every 10 s, and at the end compares what it has with a scan
 * catch-up COUNT   makes that many shipments, and times a cursor that is 1,000 changes behind
 * </pre>
 */
public final class FeedReader {
    private static final Plan PLAN = new Plan(0, 0, new int[0], false, false, Plan.NO_QUOTE);
    private static final Duration REPORT_EVERY = Duration.ofSeconds(10);
    private static final Duration PROBE_EVERY = Duration.ofMillis(10);
    private static final Duration QUIET = Duration.ofSeconds(3);
    private static final int BEHIND = 1_000;

    private final Map<String, Long> visits = new HashMap<>();

    /** When each probe's write began. A probe makes a shipment of its own, and its lag includes its save. */
    private final Map<String, Long> probes = new ConcurrentHashMap<>();

    private FeedReader() {}

    public static void main(String[] args) throws InterruptedException, ExecutionException {
        switch (args.length == 2 ? args[0] : "") {
            case "follow" -> new FeedReader().follow(Duration.ofSeconds(Long.parseLong(args[1])));
            case "catch-up" -> new FeedReader().catchUp(Integer.parseInt(args[1]));
            default -> throw new IllegalArgumentException("give `follow SECONDS` or `catch-up COUNT`");
        }
    }

    private void follow(Duration time) throws InterruptedException {
        Thread prober = Thread.ofPlatform().daemon().start(this::probe);
        try (Feed<Long> feed = Weft.changes(Shipment.class, Shipment::visits, null)) {
            for (long left = time.dividedBy(REPORT_EVERY); left > 0; left--) {
                followAndReport(feed);
            }
            prober.interrupt();
            readUntilQuiet(feed);
        }
        Map<String, Long> scanned = Weft.scan(
                        Shipment.class, _ -> true, one -> Map.entry(Weft.keyOf(one), one.visits()))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        System.out.println(
                scanned.size() + " shipments; the reader " + (scanned.equals(visits) ? "agrees" : "DIFFERS"));
    }

    private void followAndReport(Feed<Long> feed) throws InterruptedException {
        List<Long> lags = new ArrayList<>();
        long count = 0;
        for (long start = System.nanoTime(); System.nanoTime() - start < REPORT_EVERY.toNanos(); ) {
            for (Change<Long> change : feed.poll(Duration.ofMillis(100))) {
                count++;
                visits.put(change.key(), change.value());
                Long began = change.value() == 0 ? null : probes.remove(change.key());
                if (began != null) {
                    lags.add(System.nanoTime() - began);
                }
            }
        }
        System.out.printf(
                "%d changes/s; lag p50 %.1f ms, p99 %.1f ms%n",
                count / REPORT_EVERY.toSeconds(), millis(lags, 0.5), millis(lags, 0.99));
    }

    private void probe() {
        try {
            for (long number = System.currentTimeMillis() * 1_000; ; number++) {
                String key = "probe-" + number;
                probes.put(key, System.nanoTime());
                var _ = Weft.start(key, Retry.DEFAULT, () -> visit(key));
                Thread.sleep(PROBE_EVERY);
            }
        } catch (InterruptedException _) {
            // The time is over.
        }
    }

    private static String visit(String key) {
        Weft.get(Shipment.class, key).confirm(PLAN);
        return key;
    }

    private void readUntilQuiet(Feed<Long> feed) throws InterruptedException {
        for (List<Change<Long>> changes = feed.poll(QUIET); !changes.isEmpty(); changes = feed.poll(QUIET)) {
            changes.forEach(change -> visits.put(change.key(), change.value()));
        }
    }

    private void catchUp(int count) throws InterruptedException, ExecutionException {
        visitAll(count, 1, 0);
        String cursor;
        try (Feed<Long> feed = Weft.changes(Shipment.class, Shipment::visits, null)) {
            long start = System.nanoTime();
            readUntilQuiet(feed);
            long nanos = System.nanoTime() - start - QUIET.toNanos();
            System.out.printf("first pass: %d shipments in %.1f s%n", visits.size(), nanos / 1e9);
            cursor = feed.cursor();
        }
        List<Long> times = new ArrayList<>();
        for (int round = 0; round < 300; round++) {
            visitAll(BEHIND, count / BEHIND, round % (count / BEHIND));
            long start = System.nanoTime();
            try (Feed<Long> feed = Weft.changes(Shipment.class, Shipment::visits, cursor)) {
                for (int seen = 0; seen < BEHIND; ) {
                    seen += feed.poll(QUIET).size();
                }
                times.add(System.nanoTime() - start);
                cursor = feed.cursor();
            }
        }
        System.out.printf(
                "catching up: first %.1f ms; of the last 100, median %.1f ms, worst %.1f ms%n",
                times.getFirst() / 1e6, millis(times.subList(200, 300), 0.5), millis(times.subList(200, 300), 1));
    }

    private static void visitAll(int count, int step, int first) throws InterruptedException, ExecutionException {
        int threads = 500;
        var started = IntStream.range(0, threads)
                .mapToObj(thread -> Weft.start(() -> {
                    for (int i = thread; i < count; i += threads) {
                        var _ = visit("S-" + (first + i * step));
                    }
                    return thread;
                }))
                .toList();
        for (var thread : started) {
            var _ = thread.join();
        }
    }

    private static double millis(List<Long> nanos, double share) {
        List<Long> sorted = new ArrayList<>(nanos);
        Collections.sort(sorted);
        return sorted.isEmpty() ? Double.NaN : sorted.get((int) (share * (sorted.size() - 1))) / 1e6;
    }
}
