package dev.weft.thread;

import dev.weft.loop.Loop;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.function.Consumer;

/** Goes through tens of thousands of threads a few hundred at a time, so that interrupts and leases get through between. */
final class Slices {
    static final int SIZE = 512;

    private Slices() {}

    /** Visits the strands that are here now. One that has left by its turn holds and awaits nothing. */
    static void scan(Site site, Consumer<Strand> visit, Runnable then) {
        forEach(site.loop, new ArrayList<>(site.strands.values()).iterator(), visit, then);
    }

    static <T> void forEach(Loop loop, Iterator<T> items, Consumer<T> visit, Runnable then) {
        for (int left = SIZE; left > 0 && items.hasNext(); left--) {
            visit.accept(items.next());
        }
        if (items.hasNext()) {
            loop.schedule(Limits.MILLI, () -> forEach(loop, items, visit, then));
        } else {
            then.run();
        }
    }
}
