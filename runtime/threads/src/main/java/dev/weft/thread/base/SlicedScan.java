package dev.weft.thread.base;

import dev.weft.loop.Loop;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.function.Consumer;

/**
 * A pass over what may be tens of thousands of threads, cut into slices between which interrupts and leases get
 * through. It lasts until nothing is left. Slices grow with its age, so it ends even if work comes faster than the
 * first ones do it.
 */
public final class SlicedScan<T> {
    /** A pass's first slices end after this many items, or this long. */
    public static final int SIZE = 512;

    private static final long SLICE_NANOS = 2 * Limits.MILLI;

    /** Slices grow by their first size in this time. */
    private static final long GROWTH_NANOS = 64 * Limits.MILLI;

    /** Their time grows more slowly. It binds when code is cold and cores are full, which is when interrupts are at risk. */
    private static final long TIME_GROWTH_NANOS = 256 * Limits.MILLI;

    private static final long LONGEST_SLICE_NANOS = 8 * Limits.MILLI;

    private final Loop loop;
    private final Consumer<T> visit;
    private final Runnable then;
    private final boolean goesFirst;
    private final ArrayDeque<T> left = new ArrayDeque<>();
    private boolean underWay;
    private long startNanos;

    /** @param then runs at the end of each pass */
    public SlicedScan(Loop loop, Consumer<T> visit, Runnable then) {
        this(loop, visit, then, false);
    }

    private SlicedScan(Loop loop, Consumer<T> visit, Runnable then, boolean goesFirst) {
        this.goesFirst = goesFirst;
        this.loop = loop;
        this.visit = visit;
        this.then = then;
    }

    /** For work that a failover waits for. Its slices go ahead of the ready threads, which on full cores would take most of the time. */
    public static <T> SlicedScan<T> goingFirst(Loop loop, Consumer<T> visit, Runnable then) {
        return new SlicedScan<>(loop, visit, then, true);
    }

    public boolean isUnderWay() {
        return underWay;
    }

    /** Adds the items to the pass. If that is a new one, its first slice runs now. */
    public void run(Collection<? extends T> items) {
        left.addAll(items);
        if (begin()) {
            slice();
        }
    }

    /** Adds the item to the pass. If that is a new one, it begins after this batch, which may bring more. */
    public void add(T item) {
        left.add(item);
        if (begin()) {
            loop.schedule(0, this::slice);
        }
    }

    /** Forgets the items that the pass has not reached. */
    public void clear() {
        left.clear();
    }

    private boolean begin() {
        if (underWay) {
            return false;
        }
        underWay = true;
        startNanos = loop.nanoTime();
        return true;
    }

    private void slice() {
        long now = loop.nanoTime();
        long scale = 1 + (now - startNanos) / GROWTH_NANOS;
        long limitNanos = Math.min((1 + (now - startNanos) / TIME_GROWTH_NANOS) * SLICE_NANOS, LONGEST_SLICE_NANOS);
        for (long done = 0; !left.isEmpty(); done++) {
            if (done == scale * SIZE || loop.nanoTime() - now > limitNanos) {
                if (goesFirst) {
                    loop.scheduleFirst(this::slice);
                } else {
                    loop.schedule(Limits.MILLI, this::slice);
                }
                return;
            }
            visit.accept(left.remove());
        }
        underWay = false;
        then.run();
    }
}
