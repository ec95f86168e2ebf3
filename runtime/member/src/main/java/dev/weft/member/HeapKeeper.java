package dev.weft.member;

import com.sun.management.ThreadMXBean;
import dev.weft.thread.jvm.HeapUse;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a process's heap near twice its live data, so that hundreds fit on a machine and an idle one collects nothing.
 * Only a process that would spend much of its time collecting gets more. It asks for collections, so it runs
 * only where the JVM's options say that they are concurrent.
 */
public final class HeapKeeper {
    private static final long SHORTEST_LOOK_NANOS = 50_000_000;
    private static final long LONGEST_LOOK_NANOS = 1_000_000_000;
    private static final long LEAST_GROWTH_BYTES = 24 << 20;

    /** After a cycle it rests this many times as long, since many parked threads make a cycle dear however small they are. */
    private static final int REST_PER_CYCLE = 40;

    private static final long LONGEST_REST_NANOS = 12_000_000_000L;

    /** In a rest the heap may grow by this much, however little is live. Each cycle slows the calls that meet it. */
    private static final long REST_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 8, 192 << 20, 512 << 20);

    /** Starting up makes more garbage than an idle process will ever hold, so for this long it collects sooner. */
    private static final long START_NANOS = 5_000_000_000L;

    private static final long START_LOOK_NANOS = 10_000_000;
    private static final long START_GROWTH_BYTES = 6 << 20;

    private HeapKeeper() {}

    public static void startIfWanted() {
        HeapUse.watch();
        if (Boolean.getBoolean("weft.collectWhenDoubled")) {
            Thread.ofPlatform().name("weft-heap").daemon().start(HeapKeeper::keep);
        }
    }

    private static void keep() {
        long live = 0;
        for (long end = System.nanoTime() + START_NANOS; System.nanoTime() - end < 0; ) {
            LockSupport.parkNanos(START_LOOK_NANOS);
            if (used() - live > Math.max(START_GROWTH_BYTES, live / 4)) {
                System.gc();
                live = used();
            }
        }
        for (long restNanos = 0; ; ) {
            awaitGrowth(live, restNanos);
            long before = collectingNanos();
            live = collect();
            restNanos = Math.min(LONGEST_REST_NANOS, REST_PER_CYCLE * (collectingNanos() - before));
        }
    }

    /** It looks again when half of the room that is left should be gone, so an idle process seldom wakes. */
    private static void awaitGrowth(long liveBytes, long restNanos) {
        // Nodes under one load would fill up together, and take all of a machine's cores at once.
        double spread = ThreadLocalRandom.current().nextDouble(0.75, 1);
        long start = System.nanoTime();
        long live = liveBytes;
        long before = used();
        for (long lookNanos = SHORTEST_LOOK_NANOS; ; ) {
            LockSupport.parkNanos(lookNanos);
            long used = used();
            live = Math.min(live, used);
            boolean resting = System.nanoTime() - start < spread * restNanos;
            double room = live + spread * Math.max(live, resting ? REST_BYTES : LEAST_GROWTH_BYTES) - used;
            if (room <= 0) {
                return;
            }
            double untilFullNanos = lookNanos * room / Math.max(1, used - before);
            lookNanos = Math.clamp((long) (untilFullNanos / 2), SHORTEST_LOOK_NANOS, LONGEST_LOOK_NANOS);
            before = used;
        }
    }

    /** Returns what was live. All that is allocated during a cycle is left too, and on busy cores that can be most of it. */
    private static long collect() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getTotalThreadAllocatedBytes();
        System.gc();
        return Math.max(0, used() - (threads.getTotalThreadAllocatedBytes() - before));
    }

    /** Without the time until the collector noticed each request. */
    private static long collectingNanos() {
        return TimeUnit.MILLISECONDS.toNanos(ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum());
    }

    private static long used() {
        Runtime jvm = Runtime.getRuntime();
        return jvm.totalMemory() - jvm.freeMemory();
    }
}
