package dev.weft.member;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a process's heap near twice its live data, so that hundreds fit on a machine and an idle one collects nothing.
 * It asks for collections, so it runs only where the JVM's options say that they are concurrent.
 */
public final class HeapKeeper {
    private static final long LOOK_NANOS = 100_000_000;
    private static final long LEAST_GROWTH_BYTES = 12 << 20;

    /** After a cycle it rests this many times as long, since many parked threads make a cycle dear however small they are. */
    private static final int REST_PER_CYCLE = 40;

    private static final long LONGEST_REST_NANOS = 12_000_000_000L;

    /** A cycle starts at a random time within this many times the length of the last. */
    private static final int SPREAD_CYCLES = 20;

    /** Growth by this much more ends a rest. */
    private static final long REST_BYTES = 256 << 20;

    /** Starting up makes more garbage than an idle process will ever hold, so for this long it collects sooner. */
    private static final long START_NANOS = 5_000_000_000L;

    private static final long START_LOOK_NANOS = 10_000_000;
    private static final long START_GROWTH_BYTES = 6 << 20;

    private HeapKeeper() {}

    public static void startIfWanted() {
        if (Boolean.getBoolean("weft.collectWhenDoubled")) {
            Thread.ofPlatform().name("weft-heap").daemon().start(HeapKeeper::keep);
        }
    }

    private static void keep() {
        long live = 0;
        for (long end = System.nanoTime() + START_NANOS; System.nanoTime() - end < 0; ) {
            LockSupport.parkNanos(START_LOOK_NANOS);
            live = used() - live > Math.max(START_GROWTH_BYTES, live / 4) ? collect() : live;
        }
        long cycleNanos = 0;
        for (long restUntil = System.nanoTime(); ; ) {
            LockSupport.parkNanos(LOOK_NANOS);
            live = Math.min(live, used());
            long start = System.nanoTime();
            if (used() - live > Math.max(LEAST_GROWTH_BYTES, live) + (start - restUntil < 0 ? REST_BYTES : 0)) {
                // Nodes under one load fill up together, and would take all of a machine's cores at once.
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(1 + SPREAD_CYCLES * cycleNanos));
                start = System.nanoTime();
                live = collect();
                long end = System.nanoTime();
                cycleNanos = Math.min(LONGEST_REST_NANOS / REST_PER_CYCLE, end - start);
                restUntil = end + REST_PER_CYCLE * cycleNanos;
            }
        }
    }

    /** Returns what is left. */
    private static long collect() {
        System.gc();
        return used();
    }

    private static long used() {
        Runtime jvm = Runtime.getRuntime();
        return jvm.totalMemory() - jvm.freeMemory();
    }
}
