package dev.weft.thread.jvm;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.Objects;

/** Tells when the heap has no room for what could be loaded again. */
public final class HeapUse {
    private static final long LIMIT_BYTES = Runtime.getRuntime().maxMemory();

    /** Loaded only once the heap is half full. */
    private static final class Pools {
        static final List<MemoryPoolMXBean> HEAP = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .toList();
    }

    private static volatile boolean watched;

    private HeapUse() {}

    /** For a member that has its process to itself. In a simulation the real heap must have no say. */
    public static void watch() {
        watched = true;
    }

    /** Whether the last collection left over half of the heap in use, or it may fill before the next one tells. */
    public static boolean isTight() {
        if (!watched) {
            return false;
        }
        long used = used();
        return used > LIMIT_BYTES / 2 && (used > LIMIT_BYTES / 4 * 3 || leftByCollection() > LIMIT_BYTES / 2);
    }

    /** Whether the last collection left over two thirds of the heap in use, or over a third and hardly any is free now. */
    public static boolean isNearlyFull() {
        return watched && leftByCollection() > LIMIT_BYTES / 3 * (used() > LIMIT_BYTES / 8 * 7 ? 1 : 2);
    }

    /** Whether so much more would leave a third of the heap free. Garbage counts as in use. */
    public static boolean hasRoomFor(long bytes) {
        return !watched || used() + bytes <= LIMIT_BYTES / 3 * 2;
    }

    /** The same, once the garbage is collected. */
    public static boolean willHaveRoomFor(long bytes) {
        return !watched || leftByCollection() + bytes <= LIMIT_BYTES / 3 * 2;
    }

    /** Whether the JVM's options say that a collection which is asked for is concurrent. */
    public static boolean mayAskForCollections() {
        return Boolean.getBoolean("weft.collectWhenDoubled");
    }

    public static void collectSoon() {
        if (watched && mayAskForCollections()) {
            Thread.ofPlatform().name("weft-collection").daemon().start(System::gc);
        }
    }

    private static long used() {
        Runtime jvm = Runtime.getRuntime();
        return jvm.totalMemory() - jvm.freeMemory();
    }

    /** What the last collection left, or 0 while under half of the heap is in use. */
    public static long leftIfHalfFull() {
        return used() > LIMIT_BYTES / 2 ? leftByCollection() : 0;
    }

    private static long leftByCollection() {
        return Pools.HEAP.stream()
                .map(MemoryPoolMXBean::getCollectionUsage)
                .filter(Objects::nonNull)
                .mapToLong(MemoryUsage::getUsed)
                .sum();
    }
}
