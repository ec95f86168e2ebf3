package dev.weft.values.tracking;

import static dev.weft.values.tracking.StaleIndexException.require;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One of a graph's three numberings (types, objects, long strings), kept while a {@link StateIndex} writes some spans
 * again. The bytes define an item where it first occurs, and mention it later by its number in order of definition. An
 * item's <em>id</em> is the order in which it was first met, and never changes.
 *
 * <p>A span that is left alone keeps its mentions, so no item up to the last that is mentioned may change its number.
 */
final class StableNumbering {
    private final ToIntFunction<Object> idOf;

    /** By id: the span that defines the item, or null if none does. */
    private @Nullable Span[] homes = new Span[16];

    /** The ids that the span being written has defined. */
    private final IntArrayList pending = new IntArrayList();

    /** The number that the next definition gets. */
    private int next;

    /** Items with a smaller id than this have that id as their number. */
    private int unmoved = Integer.MAX_VALUE;

    private int lastMentioned = -1;

    StableNumbering(ToIntFunction<Object> idOf) {
        this.idOf = idOf;
    }

    /** The number to mention the item by, or -1 if the span is to define it. */
    int numberOrDefine(Object item, Span span) {
        int id = idOf.applyAsInt(item);
        if (id >= homes.length) {
            homes = Arrays.copyOf(homes, id + id / 2 + 1);
        }
        if (homes[id] != null) {
            require(id < unmoved && id < next);
            lastMentioned = Math.max(lastMentioned, id);
            return id;
        }
        if (id != next) {
            moveFrom(Math.min(id, next));
        }
        homes[id] = span;
        pending.add(id);
        next++;
        return -1;
    }

    /** Items from this number on may have other numbers than they had. */
    void moveFrom(int number) {
        require(number > lastMentioned);
        unmoved = Math.min(unmoved, number);
    }

    int pendingCount() {
        return pending.size();
    }

    /** Gives the span the first so many of the definitions that no span has taken yet. */
    int[] takeDefined(int count, Span span) {
        int[] ids = Arrays.copyOf(pending.elements(), count);
        pending.removeElements(0, count);
        for (int id : ids) {
            homes[id] = span;
        }
        return ids;
    }

    void forget(int[] ids) {
        for (int id : ids) {
            homes[id] = null;
        }
    }

    @Nullable
    Span home(int id) {
        return homes[id];
    }

    int next() {
        return next;
    }

    void setNext(int number) {
        next = number;
    }
}
