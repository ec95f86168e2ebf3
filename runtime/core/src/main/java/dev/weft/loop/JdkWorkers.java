package dev.weft.loop;

import java.nio.file.Path;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the JDK's scheduler, which runs the application's own virtual threads, no wider than the cores that the process
 * gets. It assumes that it has the whole machine. On a crowded one its workers would leave the leader a tenth of the
 * process's share, and every interrupt passes through the leader.
 */
final class JdkWorkers {
    private static final long WINDOW_NANOS = 100_000_000;
    private static final Path PROCESS = Path.of("/proc/self");

    /** The machine is crowded if the leader waits for a core for this much of a window. */
    private static final double CROWDED = 0.2;

    /** So that a process which uses all its workers gets more. */
    private static final double HEADROOM = 1.25;

    private static final int FEWEST = 2;

    private final ForkJoinPool pool;
    private final int full;
    private @Nullable OsThread sampled;
    private long windowStartNanos;
    private long waitNanos;
    private double cpuSeconds;

    JdkWorkers(ForkJoinPool pool) {
        this.pool = pool;
        this.full = pool.getParallelism();
    }

    /** Null unless the process is Weft's own, and the width has been left to it. */
    static @Nullable JdkWorkers ifWanted() {
        return Boolean.getBoolean("weft.fitJdkScheduler")
                        && System.getProperty("jdk.virtualThreadScheduler.parallelism") == null
                        && VirtualThreads.jdkScheduler() instanceof ForkJoinPool pool
                ? new JdkWorkers(pool)
                : null;
    }

    /** Called after each batch. */
    void fit(long now, OsThread leader) {
        double window = now - windowStartNanos;
        if ((sampled != null && window < WINDOW_NANOS) || pool.getPoolSize() == 0) {
            return;
        }
        long waited = leader.usage().waitNanos();
        double used = Proc.stat(PROCESS).map(Proc.Stat::cpuSeconds).orElse(cpuSeconds);
        if (leader == sampled) {
            resize((waited - waitNanos) / window, (used - cpuSeconds) * 1e9 / window);
        }
        sampled = leader;
        windowStartNanos = now;
        waitNanos = waited;
        cpuSeconds = used;
    }

    /** In the last window the leader waited for a core for that share of the time, and the process got that many cores. */
    void resize(double waiting, double cores) {
        int wanted = waiting > CROWDED ? (int) Math.ceil(HEADROOM * cores) : 2 * pool.getParallelism();
        pool.setParallelism(Math.min(full, Math.max(FEWEST, wanted)));
    }

    void restore() {
        pool.setParallelism(full);
    }
}
