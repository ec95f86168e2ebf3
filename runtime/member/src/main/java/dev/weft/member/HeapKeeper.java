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

    /** Starting up makes more garbage than an idle process will ever hold, so for this long it collects sooner. */
    private static final long START_NANOS = 5_000_000_000L;

    private static final long START_LOOK_NANOS = 10_000_000;
    private static final long START_GROWTH_BYTES = 6 << 20;

    /** While it waits for its turn, the heap may grow by one such part of what it has grown since the last cycle. */
    private static final int WAITING_PARTS = 8;

    private static final long LONGEST_WAIT_NANOS = 2_000_000_000L;

    private final HeapRoom room = new HeapRoom(Runtime.getRuntime().maxMemory());

    private HeapKeeper() {}

    public static void startIfWanted() {
        HeapUse.watch();
        if (HeapUse.mayAskForCollections()) {
            Thread.ofPlatform().name("weft-heap").daemon().start(new HeapKeeper()::keep);
        }
    }

    private void keep() {
        long live = 0;
        for (long end = System.nanoTime() + START_NANOS; System.nanoTime() - end < 0; ) {
            LockSupport.parkNanos(START_LOOK_NANOS);
            if (used() - live > Math.max(START_GROWTH_BYTES, live / 4)) {
                System.gc();
                live = used();
            }
        }
        room.collected(0, live, 0, share());
        CollectingTurns turns = CollectingTurns.ofOwnCores();
        while (true) {
            awaitGrowth();
            long asked = System.nanoTime();
            long mostBytes = used() + (used() - room.liveBytes()) / WAITING_PARTS;
            turns.run(this::collect, () -> used() < mostBytes && System.nanoTime() - asked < LONGEST_WAIT_NANOS);
        }
    }

    /** It looks again when half of the room that is left should be gone, so an idle process seldom wakes. */
    private void awaitGrowth() {
        long start = System.nanoTime();
        long before = used();
        for (long lookNanos = SHORTEST_LOOK_NANOS; ; ) {
            LockSupport.parkNanos(lookNanos);
            long used = used();
            long left = room.bytesLeft(used, System.nanoTime() - start);
            if (left <= 0) {
                return;
            }
            double untilFullNanos = (double) lookNanos * left / Math.max(1, used - before);
            lookNanos = Math.clamp((long) (untilFullNanos / 2), SHORTEST_LOOK_NANOS, LONGEST_LOOK_NANOS);
            before = used;
        }
    }

    /** All that is allocated during a cycle is left with what was live, and on busy cores that can be most of it. */
    private void collect() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getTotalThreadAllocatedBytes();
        long collected = collectingNanos();
        long used = used();
        System.gc();
        long meanwhile = threads.getTotalThreadAllocatedBytes() - before;
        room.collected(used + meanwhile, Math.max(0, used() - meanwhile), collectingNanos() - collected, share());
    }

    /** Nodes under one load would fill up together, and could not all wait for their turns. */
    private static double share() {
        return ThreadLocalRandom.current().nextDouble(0.9, 1);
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
