package dev.weft.store.memory;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * How much of a node's memory is spoken for, and what it may still take. Every method runs under the loop lock.
 *
 * <p>Memory lies in the heap or outside it, and the JVM limits the two apart. The budget is as full as the fuller of them. In
 * the heap, it is what the application's own data leaves of the limit.
 *
 * <p>States stop growing first, then new copies are refused, and last the arguments of calls. So a node that takes no more
 * writes can still catch up after a restart, and can still be asked to delete.
 */
public final class MemoryBudget {
    /** From here on, {@code weft status} warns. */
    public static final int WARNING_PERCENT = 70;

    public static final int WRITES_PERCENT = 90;
    private static final int LOADS_PERCENT = 93;
    public static final int COPIES_PERCENT = 95;

    /** With this much used outside the heap, small values go in the heap too. A large one that shrinks is never refused. */
    public static final int CELLS_PERCENT = 92;

    /** This many bytes past {@link #WRITES_PERCENT} are kept for writes that add only a few. */
    public static final int FOR_SLIGHT_GROWTH = 2 << 20;

    /** The least part of the heap's limit that is in the budget. An application may need all the rest, and write little. */
    private static final int LEAST_ONE_IN = 6;

    /** What the runtime's own data takes of the heap under load, its buffers included. */
    private static final long RUNTIME_BYTES = 32 << 20;

    /** Under load a collection leaves up to half the heap in garbage, so only the least reading of two such periods is believed. */
    private static final long PERIOD_NANOS = 15_000_000_000L;

    /** As {@code conf/member.options} has it. An array lies within one of the collector's regions, or has whole ones to itself. */
    private static final long REGION_BYTES = 2 << 20;

    private static final long ARRAY_HEADER_BYTES = 16;

    /** So many bytes in the heap, and so many outside it. */
    public record Amount(long heap, long offHeap) {
        public static final Amount NONE = new Amount(0, 0);
        static final Amount UNLIMITED = new Amount(Long.MAX_VALUE, Long.MAX_VALUE);

        public Amount plus(Amount other) {
            return new Amount(heap + other.heap, offHeap + other.offHeap);
        }

        public Amount minus(Amount other) {
            return new Amount(heap - other.heap, offHeap - other.offHeap);
        }

        long least() {
            return Math.min(heap, offHeap);
        }
    }

    private final Supplier<Amount> copies;
    private final Map<String, LongSupplier> consumers = new LinkedHashMap<>();
    private Amount limit = Amount.UNLIMITED;

    private LongSupplier leftByCollection = () -> 0;
    private BooleanSupplier areColdFilesFull = () -> false;
    private long lastLeft;

    /** The least that a collection has left beyond all that is counted, in this period and in the one before. */
    private long uncounted;

    private long uncountedBefore;
    private long periodStartNanos;

    /** It has no limit until it is given one. */
    public MemoryBudget(Supplier<Amount> copies) {
        this.copies = copies;
    }

    /** What an array of that many bytes takes of the heap, among others like it. */
    public static long footprint(int length) {
        long size = length + ARRAY_HEADER_BYTES;
        return size > REGION_BYTES
                ? Math.ceilDiv(size, REGION_BYTES) * REGION_BYTES
                : REGION_BYTES / (REGION_BYTES / size);
    }

    public void limit(Amount most) {
        limit = most;
    }

    public boolean isLimited() {
        return limit.least() < Long.MAX_VALUE;
    }

    /** Counts these bytes of the heap, in place of any under that name before. They are asked for often. */
    public void count(String name, LongSupplier bytes) {
        consumers.put(name, bytes);
    }

    /** The supplier gives what the last collection left in the heap. */
    public void watchHeap(LongSupplier left, long nowNanos) {
        leftByCollection = left;
        uncounted = RUNTIME_BYTES;
        uncountedBefore = RUNTIME_BYTES;
        periodStartNanos = nowNanos;
    }

    /** The supplier says whether some values are on disk, and no more can go there. */
    public void watchColdFiles(BooleanSupplier areFull) {
        areColdFilesFull = areFull;
    }

    /** Learns from the latest collection, if there has been one, what the application's own data takes. */
    public void measure(long nowNanos) {
        long left = leftByCollection.getAsLong();
        if (left == lastLeft) {
            return;
        }
        lastLeft = left;
        if (nowNanos - periodStartNanos > PERIOD_NANOS) {
            periodStartNanos = nowNanos;
            uncountedBefore = uncounted;
            uncounted = Long.MAX_VALUE;
        }
        uncounted = Math.min(uncounted, Math.max(RUNTIME_BYTES, left - used().heap));
    }

    /** It may be over 100. */
    public int percentUsed() {
        Amount used = used();
        Amount size = size();
        return (int) Math.max(100.0 * used.heap / size.heap, 100.0 * used.offHeap / size.offHeap);
    }

    /** The size of the smaller of its two parts. */
    public long leastSize() {
        return size().least();
    }

    /** What may be added before that much of the budget is used. Past that it is negative. */
    public Amount roomBelow(int percent) {
        Amount size = size();
        return new Amount(size.heap / 100 * percent, size.offHeap / 100 * percent).minus(used());
    }

    /** By how many bytes the states here may still grow, with {@link #FOR_SLIGHT_GROWTH}. */
    public long roomForWrites() {
        return Math.max(0, roomBelow(WRITES_PERCENT).least() + FOR_SLIGHT_GROWTH);
    }

    /** The same for the defaults that loads add. They have more, so that a full node can still be read after most upgrades. */
    public long roomForLoads() {
        return Math.max(0, roomBelow(LOADS_PERCENT).least() + FOR_SLIGHT_GROWTH);
    }

    /** A write that lengthens no value may still take the place of a cold one. That has no bound while none can go cold in its turn. */
    public boolean hasRoomForChanges() {
        return !areColdFilesFull.getAsBoolean() || roomForLoads() > 0;
    }

    /** A thirty-second of the heap. Work under way may take this much however full the budget is. */
    public long allowance() {
        return Math.max(1, limit.heap / 24);
    }

    private Amount used() {
        long counted = 0;
        for (LongSupplier consumer : consumers.values()) {
            counted += consumer.getAsLong();
        }
        return copies.get().plus(new Amount(counted, 0));
    }

    private Amount size() {
        long own = Math.min(uncounted, uncountedBefore);
        return new Amount(Math.max(limit.heap - own, limit.heap / LEAST_ONE_IN), limit.offHeap);
    }
}
