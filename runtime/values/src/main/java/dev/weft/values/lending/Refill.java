package dev.weft.values.lending;

import dev.weft.loop.SpinLock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One thread's turn at filling some originals again. No two threads refill one object at once, and none sends an object that
 * is half filled. A lock would not do: a refill calls keys, which may be shared objects on a node that has failed.
 */
final class Refill implements AutoCloseable {
    private static final SpinLock LOCK = new SpinLock();

    private static volatile Moment latest = new Moment(List.of());

    /** The refills that ran between one's beginning or end and the next's. The collector takes those that no lender leads to. */
    static final class Moment {
        private final List<Refill> running;
        private volatile @Nullable Moment next;

        private Moment(List<Refill> running) {
            this.running = running;
        }

        /** Whether another thread has been refilling one of the shadow's objects, or with none any object, since this moment. */
        boolean overlaps(@Nullable Shadow shadow) {
            Moment last = latest;
            for (Moment moment = this; moment != null; moment = moment == last ? null : moment.next) {
                for (Refill refill : moment.running) {
                    if (refill.thread != Thread.currentThread() && (shadow == null || refill.touches(shadow))) {
                        return true;
                    }
                }
            }
            return false;
        }
    }

    private final Thread thread = Thread.currentThread();
    private final Set<Object> originals = Collections.newSetFromMap(new IdentityHashMap<>());

    /** The refills that were running when this one began. */
    private List<Refill> earlier;

    Refill(List<Object> objects) {
        originals.addAll(objects);
        try (var _ = LOCK.lock()) {
            earlier = latest.running;
            List<Refill> running = new ArrayList<>(earlier);
            running.add(this);
            advance(running);
        }
    }

    static Moment now() {
        return latest;
    }

    /** Whether an earlier refill has the object, so that this one must not touch it. */
    boolean isTaken(Object original) {
        for (Refill other : earlier) {
            if (other.originals.contains(original)) {
                return true;
            }
        }
        return false;
    }

    private boolean touches(Shadow shadow) {
        return originals.stream().anyMatch(original -> shadow.maybeEntry(original) != null);
    }

    @Override
    public void close() {
        earlier = List.of();
        try (var _ = LOCK.lock()) {
            List<Refill> running = new ArrayList<>(latest.running);
            running.remove(this);
            advance(running);
        }
    }

    private static void advance(List<Refill> running) {
        Moment moment = new Moment(running);
        latest.next = moment;
        latest = moment;
    }
}
