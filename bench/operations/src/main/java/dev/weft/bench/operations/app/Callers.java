package dev.weft.bench.operations.app;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Threads that each go again as soon as they have their answer. */
final class Callers {
    private Callers() {}

    interface Call {
        void make() throws Exception;
    }

    /** Runs them for so many seconds, of which the first third is not counted. Gives the rate and the times. */
    static String flatOut(int threads, int seconds, Call call) throws Exception {
        long begin = System.nanoTime() + seconds * 1_000_000_000L / 3;
        long end = begin + seconds * 2_000_000_000L / 3;
        Callable<long[]> caller = () -> {
            LongStream.Builder times = LongStream.builder();
            for (long before = System.nanoTime(), after; before < end; before = after) {
                call.make();
                after = System.nanoTime();
                if (after >= begin && after < end) {
                    times.add(after - before);
                }
            }
            return times.build().toArray();
        };
        List<LogicalThread<long[]>> all =
                IntStream.range(0, threads).mapToObj(_ -> Weft.start(caller)).toList();
        LongStream.Builder times = LongStream.builder();
        for (LogicalThread<long[]> thread : all) {
            LongStream.of(thread.join()).forEach(times);
        }
        return figures(times.build().sorted().toArray(), (end - begin) / 1e9);
    }

    static String figures(long[] sortedNanos, double seconds) {
        return sortedNanos.length == 0
                ? "none"
                : String.format(
                        Locale.ROOT,
                        "%.0f/s; p50 %.2f ms, p99 %.2f ms, worst %.0f ms",
                        sortedNanos.length / seconds,
                        sortedNanos[sortedNanos.length / 2] / 1e6,
                        sortedNanos[(int) (sortedNanos.length * 0.99)] / 1e6,
                        sortedNanos[sortedNanos.length - 1] / 1e6);
    }

    static void expect(boolean isRight, String what) {
        if (!isRight) {
            throw new IllegalStateException("wrong answer: " + what);
        }
    }
}
