package dev.weft.inspect;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.Arrays;

/** Counts durations in buckets whose bounds double, from 16 µs to 18 minutes. Not thread-safe. */
public final class Histogram implements Writable {
    /** The last bucket has no upper bound. */
    public static final int BUCKETS = 28;

    /** The buckets and the sum. */
    public static final int WORDS = BUCKETS + 1;

    private static final int FIRST_SHIFT = 14;

    private final long[] counts = new long[BUCKETS];
    private long sumMicros;

    public static Histogram read(In in) {
        Histogram histogram = new Histogram();
        Arrays.setAll(histogram.counts, _ -> in.varint());
        histogram.sumMicros = in.varint();
        return histogram;
    }

    @Override
    public void write(Out out) {
        Arrays.stream(counts).forEach(out::varint);
        out.varint(sumMicros);
    }

    public static double upperBoundSeconds(int bucket) {
        return bucket == BUCKETS - 1 ? Double.POSITIVE_INFINITY : (1L << (FIRST_SHIFT + bucket)) / 1e9;
    }

    public void add(long nanos) {
        counts[bucketOf(nanos)]++;
        sumMicros += microsOf(nanos);
    }

    /** As {@link #add}, to one that is kept as the {@link #WORDS} of an array from that index on. */
    public static void add(long[] words, int from, long nanos) {
        words[from + bucketOf(nanos)]++;
        words[from + BUCKETS] += microsOf(nanos);
    }

    /** A copy of such a one. */
    public static Histogram of(long[] words, int from) {
        Histogram histogram = new Histogram();
        System.arraycopy(words, from, histogram.counts, 0, BUCKETS);
        histogram.sumMicros = words[from + BUCKETS];
        return histogram;
    }

    private static int bucketOf(long nanos) {
        return Math.min(BUCKETS - 1, Long.SIZE - Long.numberOfLeadingZeros(nanos >> FIRST_SHIFT));
    }

    private static long microsOf(long nanos) {
        return (nanos + 500) / 1_000;
    }

    public void addAll(Histogram other) {
        Arrays.setAll(counts, bucket -> counts[bucket] + other.counts[bucket]);
        sumMicros += other.sumMicros;
    }

    public long[] counts() {
        return counts.clone();
    }

    public double sumSeconds() {
        return sumMicros / 1e6;
    }
}
