package dev.weft.thread;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.function.Consumer;

/**
 * A pass over what may be tens of thousands of threads, cut into slices between which interrupts and leases get through.
 * It lasts until nothing is left. Slices grow with its age, so it ends even if work comes faster than the first ones do it.
 */
final class Slices<T> {
    /** A pass's first slices end after this many items, or this long. */
    static final int SIZE = 512;

    private static final long SLICE_NANOS = 4 * Limits.MILLI;

    /** Slices grow by their first size in this time. */
    private static final long GROWTH_NANOS = 64 * Limits.MILLI;

    private final Site site;
    private final Consumer<T> visit;
    private final Runnable then;
    private final ArrayDeque<T> left = new ArrayDeque<>();
    private boolean underWay;
    private long startNanos;

    /** @param then runs at the end of each pass */
    Slices(Site site, Consumer<T> visit, Runnable then) {
        this.site = site;
        this.visit = visit;
        this.then = then;
    }

    /** Visits the strands that are here now. One that has left by its turn holds and awaits nothing. */
    static void scan(Site site, Consumer<Strand> visit, Runnable then) {
        new Slices<>(site, visit, then).run(site.strands.values());
    }

    boolean isUnderWay() {
        return underWay;
    }

    /** Adds the items to the pass. If that is a new one, its first slice runs now. */
    void run(Collection<? extends T> items) {
        left.addAll(items);
        if (begin()) {
            slice();
        }
    }

    /** Adds the item to the pass. If that is a new one, it begins after this batch, which may bring more. */
    void add(T item) {
        left.add(item);
        if (begin()) {
            site.loop.schedule(0, this::slice);
        }
    }

    /** Forgets the items that the pass has not reached. */
    void clear() {
        left.clear();
    }

    private boolean begin() {
        if (underWay) {
            return false;
        }
        underWay = true;
        startNanos = site.loop.nanoTime();
        return true;
    }

    private void slice() {
        long now = site.loop.nanoTime();
        long scale = 1 + (now - startNanos) / GROWTH_NANOS;
        for (long done = 0; !left.isEmpty(); done++) {
            if (done == scale * SIZE || site.loop.nanoTime() - now > scale * SLICE_NANOS) {
                site.loop.schedule(Limits.MILLI, this::slice);
                return;
            }
            visit.accept(left.remove());
        }
        underWay = false;
        then.run();
    }
}
