package dev.weft.bench.operations.app;

import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;

/** The durations of one operation. */
final class Times {
    private static final Duration WARM_UP = Duration.ofSeconds(2);
    private static final Duration WINDOW = Duration.ofSeconds(1);

    private long[] nanos = new long[1024];
    private int count;

    interface Action {
        void run() throws Exception;
    }

    /** Warms the action up, and then times it. */
    static Times warm(Action action) throws Exception {
        of(WARM_UP, action);
        return of(action);
    }

    static Times of(Action action) throws Exception {
        return of(WINDOW, action);
    }

    private static Times of(Duration window, Action action) throws Exception {
        Times times = new Times();
        for (long end = System.nanoTime() + window.toNanos(); System.nanoTime() - end < 0; ) {
            times.add(once(action));
        }
        return times;
    }

    static long once(Action action) throws Exception {
        long start = System.nanoTime();
        action.run();
        return System.nanoTime() - start;
    }

    void add(long duration) {
        if (count == nanos.length) {
            nanos = Arrays.copyOf(nanos, 2 * count);
        }
        nanos[count++] = duration;
    }

    void addAll(Times others) {
        Arrays.stream(others.nanos, 0, others.count).forEach(this::add);
    }

    int count() {
        return count;
    }

    long quantile(double share) {
        Arrays.sort(nanos, 0, count);
        return nanos[Math.min(count - 1, (int) (share * count))];
    }

    static String format(double nanos) {
        return nanos < 1e6
                ? String.format(Locale.ROOT, "%.1f us", nanos / 1e3)
                : String.format(Locale.ROOT, "%.1f ms", nanos / 1e6);
    }

    String withWorst() {
        return "p50 " + format((double) quantile(0.5)) + ", worst " + format((double) quantile(1));
    }

    @Override
    public String toString() {
        return "p50 " + format((double) quantile(0.5)) + ", p99 " + format((double) quantile(0.99));
    }
}
