package dev.weft.member;

import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a process's heap near twice its live data, so that hundreds fit on a machine and an idle one collects nothing.
 * It asks for collections, so it runs only where the JVM's options say that they are concurrent.
 */
public final class HeapKeeper {
    private static final long LOOK_NANOS = 100_000_000;
    private static final long LEAST_GROWTH_BYTES = 12 << 20;

    /** After a cycle it rests this many times as long, so a small heap with much garbage is not collected without end. */
    private static final int REST_PER_CYCLE = 12;

    private static final long LONGEST_REST_NANOS = 3_000_000_000L;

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
        while (true) {
            LockSupport.parkNanos(LOOK_NANOS);
            live = Math.min(live, used());
            if (used() - live > Math.max(LEAST_GROWTH_BYTES, live)) {
                long start = System.nanoTime();
                live = collect();
                LockSupport.parkNanos(Math.min(LONGEST_REST_NANOS, REST_PER_CYCLE * (System.nanoTime() - start)));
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
