package dev.weft.bench.kestrel;

import dev.weft.Change;
import dev.weft.Feed;
import dev.weft.Retry;
import dev.weft.Weft;
import dev.weft.kestrel.Plan;
import dev.weft.kestrel.Shipment;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Measures a feed of all shipments for {@code bin/bench-operations}. It reads orders from standard input, and answers each with a line.
 *
 * <pre>
 * follow SECONDS      polls, and gives the lag
 * follow-on SECONDS   the same, counted together with the orders before it
 * rest SECONDS        does not poll. The probes go on
 * compare             reads to the end, and compares what it has with a scan
 * catch-up COUNT      makes that many shipments, and times a cursor that is 1,000 changes behind
 * </pre>
 */
public final class FeedReader {
    private static final Plan PLAN = new Plan(0, 0, new int[0], false, false, Plan.NO_QUOTE);
    private static final Duration PROBE_EVERY = Duration.ofMillis(10);
    private static final Duration QUIET = Duration.ofSeconds(3);
    private static final int BEHIND = 1_000;

    private final Map<String, Long> visits = new HashMap<>();

    /** When each probe's write began. A probe makes a shipment of its own, and its lag includes its save. */
    private final Map<String, Long> probes = new ConcurrentHashMap<>();

    private final Thread prober = Thread.ofPlatform().daemon().unstarted(this::probe);
    private final List<Long> lags = new ArrayList<>();
    private long changes;
    private long seconds;

    private FeedReader() {}

    public static void main(String[] args) throws IOException, InterruptedException, ExecutionException {
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        FeedReader reader = new FeedReader();
        try (Feed<Long> feed = Weft.changes(Shipment.class, Shipment::visits, null)) {
            for (String line = in.readLine(); line != null; line = in.readLine()) {
                String[] words = line.split(" ", -1);
                int number = words.length > 1 ? Integer.parseInt(words[1]) : 0;
                System.out.println(
                        switch (words[0]) {
                            case "hello" -> "hello";
                            case "follow" -> reader.follow(feed, number);
                            case "follow-on" -> reader.followOn(feed, number);
                            case "rest" -> rest(number);
                            case "compare" -> reader.compare(feed);
                            case "catch-up" -> reader.catchUp(feed, number);
                            default -> throw new IllegalArgumentException("no such order: " + line);
                        });
            }
        }
    }

    private static String rest(int time) throws InterruptedException {
        Thread.sleep(Duration.ofSeconds(time));
        return "no polls";
    }

    private String follow(Feed<Long> feed, int time) throws InterruptedException {
        if (!prober.isAlive()) {
            prober.start();
        }
        lags.clear();
        changes = 0;
        seconds = 0;
        return followOn(feed, time);
    }

    private String followOn(Feed<Long> feed, int time) throws InterruptedException {
        for (long start = System.nanoTime(); System.nanoTime() - start < TimeUnit.SECONDS.toNanos(time); ) {
            for (Change<Long> change : feed.poll(Duration.ofMillis(100))) {
                changes++;
                visits.put(change.key(), change.value());
                Long began = change.value() == 0 ? null : probes.remove(change.key());
                if (began != null) {
                    lags.add(System.nanoTime() - began);
                }
            }
        }
        seconds += time;
        return String.format(
                Locale.ROOT,
                "%d changes/s; lag p50 %.0f ms, p99 %.0f ms",
                changes / seconds,
                millis(lags, 0.5),
                millis(lags, 0.99));
    }

    private String compare(Feed<Long> feed) throws InterruptedException {
        prober.interrupt();
        readUntilQuiet(feed);
        Map<String, Long> scanned = Weft.scan(
                        Shipment.class, _ -> true, one -> Map.entry(Weft.keyOf(one), one.visits()))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        if (!scanned.equals(visits)) {
            throw new IllegalStateException("wrong answer: the reader differs from a scan");
        }
        return "the reader agrees with a scan of " + scanned.size();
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
        for (List<Change<Long>> some = feed.poll(QUIET); !some.isEmpty(); some = feed.poll(QUIET)) {
            some.forEach(change -> visits.put(change.key(), change.value()));
        }
    }

    private String catchUp(Feed<Long> first, int count) throws InterruptedException, ExecutionException {
        visitAll(count, 1, 0);
        long begun = System.nanoTime();
        readUntilQuiet(first);
        long passNanos = System.nanoTime() - begun - QUIET.toNanos();
        String cursor = first.cursor();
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
        return String.format(
                Locale.ROOT,
                "first pass %.1f s; catching up: p50 %.1f ms, worst %.1f ms",
                passNanos / 1e9,
                millis(times.subList(200, 300), 0.5),
                millis(times.subList(200, 300), 1));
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
