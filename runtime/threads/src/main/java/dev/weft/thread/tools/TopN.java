package dev.weft.thread.tools;

import java.util.Collection;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The first so many of the items offered, by an order. An item that gets no place costs one comparison. */
final class TopN<T> {
    private final int limit;
    private final Comparator<T> order;

    /** Its head is the item that would go next. */
    private final PriorityQueue<T> kept;

    TopN(int limit, Comparator<T> order) {
        this.limit = limit;
        this.order = order;
        kept = new PriorityQueue<>(order.reversed());
    }

    /** Returns the item that is left without a place, which may be this one, or null if there was room. */
    @Nullable
    T offer(T item) {
        if (kept.size() == limit && (limit == 0 || order.compare(item, kept.element()) >= 0)) {
            return item;
        }
        kept.add(item);
        return kept.size() > limit ? kept.remove() : null;
    }

    /** In no order. */
    Collection<T> items() {
        return kept;
    }
}
