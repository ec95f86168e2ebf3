package dev.weft.values.undo;

import dev.weft.values.jdk.MapNodes;
import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.IdentityIndex;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Enumeration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a method's values lead to anything that one undoing has made stale. It looks at the objects themselves, so it
 * does not matter how the method came by them. Three kinds are stale:
 *
 * <ul>
 *   <li>an object that the state had at its last save or just before the undoing, and no longer has;
 *   <li>an iterator over a collection in which it may have lost its place;
 *   <li>an entry that belongs to no map any more, if an undone field has a map, or that may have been given another key.
 * </ul>
 */
final class StaleObjects {
    /** Values that lead to more objects than this outside the state count as stale. */
    private static final int MOST_OBJECTS = 100_000;

    private record Step(Object value, boolean isBehindIterator) {}

    private final Tokens tokens;
    private final Object body;
    private final IdentityIndex former = new IdentityIndex();
    private final IdentityIndex shifted = new IdentityIndex();

    private final IdentityIndex reused = new IdentityIndex();

    /** The classes of replaced objects whose originals are not known. */
    private final Set<Class<?>> unknown = new HashSet<>();

    // What the undone fields have. A hold may have taken an element out and put it back, which no comparison shows.
    private boolean hasAMap;
    private boolean hasAQueue;

    /** What the state has after the undoing. It is listed when it is first needed. */
    private @Nullable IdentityIndex current;

    StaleObjects(Tokens tokens, Object body) {
        this.tokens = tokens;
        this.body = body;
    }

    /** Comes before the state is changed. Whatever the value leads to is stale, unless the state has it afterwards. */
    void addFormer(@Nullable Object value) {
        Reachable.walk(value, each -> {
            hasAMap |= each instanceof Map;
            hasAQueue |= each instanceof Queue;
            if (each instanceof Map.Entry && each.getClass().getNestHost() == TreeMap.class) {
                reused.numberOrAdd(each); // a tree fills the node of a removed key with the next one
            }
            return !Tokens.isAtom(each) && former.numberOrAdd(each) < 0;
        });
    }

    void addUnknown(Class<?> type) {
        unknown.add(type);
        hasAMap |= Map.class.isAssignableFrom(type);
    }

    /** The collection stays, but its iterators cannot go on. Those of a set belong to the map inside it. */
    void addShifted(Object collection) {
        shifted.numberOrAdd(collection);
        for (Object link : Reachable.linksOf(collection)) {
            if (link instanceof Map) {
                shifted.numberOrAdd(link);
            }
        }
    }

    boolean isReachedFrom(List<Object> values) {
        ArrayDeque<Step> due = new ArrayDeque<>();
        values.forEach(value -> offer(due, value, false));
        IdentityIndex seen = new IdentityIndex();
        IdentityIndex seenBehindIterators = new IdentityIndex();
        List<Object> entries = new ArrayList<>();
        List<Object> maps = new ArrayList<>();
        for (int count = 0; !due.isEmpty(); ) {
            Step step = due.remove();
            Object value = step.value;
            if (current().find(value) >= 0 && !isIterator(value)) {
                if ((step.isBehindIterator && shifted.find(value) >= 0) || reused.find(value) >= 0) {
                    return true;
                }
            } else if ((step.isBehindIterator ? seenBehindIterators : seen).numberOrAdd(value) < 0) {
                if (++count > MOST_OBJECTS || hasLeft(value) || (hasAQueue && isAtATakenElement(value))) {
                    return true;
                }
                if (value instanceof Map) {
                    maps.add(value);
                } else if (hasAMap && MapNodes.isNode(value)) {
                    entries.add(value);
                }
                follow(due, value, step.isBehindIterator || isIterator(value));
            }
        }
        return !entries.isEmpty() && anyIsOutside(entries, maps);
    }

    boolean mayIncludeHeldLock() {
        return unknown.stream().anyMatch(HeldLocks::isLock)
                || former.items().stream()
                        .anyMatch(part -> HeldLocks.includes(part) && current().find(part) < 0);
    }

    private boolean hasLeft(Object value) {
        // The JDK's empty collections all share one array.
        return (former.find(value) >= 0 || unknown.contains(value.getClass()))
                && !(value.getClass().isArray() && Array.getLength(value) == 0)
                && tokens.countsByIdentity(value);
    }

    private static boolean isAtATakenElement(Object value) {
        return isIterator(value)
                && QueueNodes.isOfAQueue(value)
                && (QueueIterators.hasLostASlot(value)
                        || Stream.of(Reachable.linksOf(value))
                                .anyMatch(link -> link != null && QueueNodes.isEmptyNode(link)));
    }

    private static boolean anyIsOutside(List<Object> entries, List<Object> maps) {
        IdentityIndex inside = listed(maps);
        return entries.stream().anyMatch(entry -> inside.find(entry) < 0);
    }

    /** It follows every field, transient or the JDK's own, since a buffer or a cache can hold a part too. */
    private static void follow(ArrayDeque<Step> due, Object value, boolean isBehindIterator) {
        if (value instanceof Object[] array) {
            for (Object element : array) {
                offer(due, element, isBehindIterator);
            }
        }
        for (FieldSlot slot : SavedCopy.referencesOf(value.getClass())) {
            offer(due, slot.get(value), isBehindIterator);
        }
    }

    private static void offer(ArrayDeque<Step> due, @Nullable Object value, boolean isBehindIterator) {
        if (value != null && !Tokens.isAtom(value)) {
            due.add(new Step(value, isBehindIterator));
        }
    }

    private static boolean isIterator(Object value) {
        return value instanceof Iterator || value instanceof Spliterator || value instanceof Enumeration;
    }

    private IdentityIndex current() {
        if (current == null) {
            current = listed(Arrays.asList(Reachable.linksOf(body)));
        }
        return current;
    }

    private static IdentityIndex listed(Collection<? extends @Nullable Object> roots) {
        IdentityIndex all = new IdentityIndex();
        Reachable.walk(roots.toArray(), value -> !Tokens.isAtom(value) && all.numberOrAdd(value) < 0);
        return all;
    }
}
