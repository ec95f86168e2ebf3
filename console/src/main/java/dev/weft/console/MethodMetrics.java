package dev.weft.console;

import dev.weft.inspect.Histogram;
import dev.weft.inspect.MethodTotals;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The metrics by class and method. No key is ever a label, and the buckets are few, to keep the series few. */
final class MethodMetrics {
    /** The buckets of a {@link Histogram} whose bounds are kept: they rise fourfold from 1 ms to 17 s. */
    private static final int[] KEPT = {6, 8, 10, 12, 14, 16, 18, 20, Histogram.BUCKETS - 1};

    private static final double[] BOUNDS =
            Arrays.stream(KEPT).mapToDouble(Histogram::upperBoundSeconds).toArray();

    private final Map<Labels, MethodTotals> methods = new LinkedHashMap<>();

    void add(Labels member, MethodTotals totals) {
        Labels method = Labels.of(
                "class", totals.method().type(), "method", totals.method().method());
        methods.put(member.merge(method), totals);
    }

    List<MetricSnapshot> families() {
        return List.of(
                histogram("weft_method_seconds", "Calls, from arrival to return.", MethodTotals::total),
                histogram(
                        "weft_method_own_seconds",
                        "Calls, less their onward calls, lock waits and waits.",
                        MethodTotals::own),
                histogram("weft_method_lock_wait_seconds", "Calls' time in monitors' queues.", MethodTotals::lock),
                sum("weft_method_onward_seconds", "Time in onward calls and joins.", MethodTotals::onward),
                sum("weft_method_wait_seconds", "Time in wait on shared objects.", MethodTotals::waiting));
    }

    private MetricSnapshot histogram(String name, String help, Function<MethodTotals, Histogram> part) {
        HistogramSnapshot.Builder family =
                HistogramSnapshot.builder().name(name).help(help);
        methods.forEach((labels, totals) -> family.dataPoint(HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS, coarse(part.apply(totals))))
                .sum(part.apply(totals).sumSeconds())
                .build()));
        return family.build();
    }

    private static long[] coarse(Histogram histogram) {
        long[] fine = histogram.counts();
        long[] counts = new long[KEPT.length];
        Arrays.setAll(
                counts,
                i -> Arrays.stream(fine, i == 0 ? 0 : KEPT[i - 1] + 1, KEPT[i] + 1)
                        .sum());
        return counts;
    }

    private MetricSnapshot sum(String name, String help, Function<MethodTotals, Histogram> part) {
        CounterSnapshot.Builder family = CounterSnapshot.builder().name(name).help(help);
        methods.forEach((labels, totals) ->
                family.dataPoint(new CounterDataPointSnapshot(part.apply(totals).sumSeconds(), labels, null, 0)));
        return family.build();
    }
}
