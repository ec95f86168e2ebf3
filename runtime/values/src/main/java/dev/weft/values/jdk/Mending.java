package dev.weft.values.jdk;

import dev.weft.Shared;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.reflect.QueueLocks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives one of the JDK's collections its saved contents by taking back only the difference, through the collection's own
 * methods. Whoever holds the collection sees no more than if another thread had changed it back: it is never empty in between,
 * and each element that the undone writes had left alone keeps its place.
 */
@SuppressWarnings("unchecked")
public final class Mending {
    /** What has become of the places in the collection. */
    public enum Outcome {
        /** No saved element was missing. One that the undone writes took out and put back has a new node all the same. */
        EXACT,
        /** An element had to be added again. */
        MOVED,
        /** The collection is not as it was saved, and must be filled afresh. */
        FAILED
    }

    private final CollectionCodec codec;
    private final Object live;

    /** Two elements have equal tokens only if one can stand for the other. It runs none of the application's code. */
    private final Function<@Nullable Object, Object> token;

    public Mending(CollectionCodec codec, Object live, Function<@Nullable Object, Object> token) {
        this.codec = codec;
        this.live = live;
        this.token = token;
    }

    /**
     * Whether {@link #mend} may be tried.
     *
     * @param saved a copy of the collection as it was saved
     * @param restoredToken gives an element of that copy the token that it will have once it is restored
     * @param isWhole whether such an element is complete when the collection is mended, so that it can be hashed and compared
     */
    public boolean isPossible(
            Object saved, Function<@Nullable Object, Object> restoredToken, Predicate<@Nullable Object> isWhole) {
        if (live instanceof List || live instanceof ArrayDeque) {
            return true;
        }
        List<@Nullable Object> keys = codec.keys(saved, codec.partsOf(saved));
        if (!(live instanceof Queue)) {
            // A tree fills the node of a removed key with the next one, so none of its entries may stay.
            return !(live instanceof TreeMap) && keys.stream().allMatch(isWhole) && !mayCallASharedObject(keys);
        }
        // A concurrent queue cannot give an element its old node. And a failed thread that is blocked in the queue
        // would get
        // an element that came back, or the room that was made.
        boolean isFull =
                live instanceof BlockingQueue<?> queue && QueueLocks.barging(queue, queue::remainingCapacity) == 0;
        List<Object> wanted = keys.stream().map(restoredToken).toList();
        return !isFull && !codec.is(TypeCodec.ORDERED) && foundInOrder(wanted, liveTokens()) == wanted.size();
    }

    private boolean mayCallASharedObject(List<@Nullable Object> keys) {
        return SavedHashes.areNeeded(keys.toArray(), 0, 1)
                || (codec.is(TypeCodec.ORDERED)
                        && keys.stream()
                                .anyMatch(key -> key != null && key.getClass().isAnnotationPresent(Shared.class)));
    }

    /** Gives the collection these parts, as its codec lists them. */
    public Outcome mend(@Nullable Object[] parts) {
        if (live instanceof List<?> list) {
            mendList((List<@Nullable Object>) list, Arrays.asList(parts));
            return Outcome.EXACT;
        }
        if (live instanceof Queue<?> queue) {
            List<Object> was = tokens(Arrays.asList(parts));
            return queue instanceof ArrayDeque<?> deque
                    ? trimEnds(deque, was)
                    : QueueLocks.barging(queue, () -> keepOnly(queue, was));
        }
        try {
            return mendKeys(parts);
        } catch (RuntimeException _) {
            return Outcome.FAILED; // a key's own method has thrown
        }
    }

    /** A place in a list is an index, or else the list tells its iterators of the change. */
    private void mendList(List<@Nullable Object> list, List<@Nullable Object> saved) {
        List<Object> is = liveTokens();
        List<Object> was = tokens(saved);
        int common = Math.min(is.size(), was.size());
        int from = 0;
        while (from < common && is.get(from).equals(was.get(from))) {
            from++;
        }
        int tail = 0;
        while (from + tail < common && is.get(is.size() - 1 - tail).equals(was.get(was.size() - 1 - tail))) {
            tail++;
        }
        int to = common - tail;
        if (list instanceof Deque) {
            ListIterator<@Nullable Object> places = list.listIterator(from);
            for (Object element : saved.subList(from, to)) {
                var _ = places.next();
                places.set(element);
            }
        } else {
            for (int i = from; i < to; i++) {
                if (!is.get(i).equals(was.get(i))) {
                    list.set(i, saved.get(i));
                }
            }
        }
        if (is.size() > was.size()) {
            list.subList(to, is.size() - tail).clear();
        } else if (is.size() < was.size()) {
            list.addAll(to, saved.subList(to, was.size() - tail));
        }
    }

    /** Its iterators count slots. Those are known to be the old ones only if the deque has just grown at its ends. */
    private Outcome trimEnds(ArrayDeque<?> deque, List<Object> was) {
        int first = Collections.indexOfSubList(liveTokens(), was);
        if (first < 0) {
            return Outcome.FAILED;
        }
        for (int i = 0; i < first; i++) {
            deque.removeFirst();
        }
        while (deque.size() > was.size()) {
            deque.removeLast();
        }
        return Outcome.EXACT;
    }

    private Outcome keepOnly(Queue<?> queue, List<Object> was) {
        int kept = 0;
        for (Iterator<?> places = queue.iterator(); places.hasNext(); ) {
            Object element = token.apply(places.next());
            if (kept < was.size() && element.equals(was.get(kept))) {
                kept++;
            } else {
                places.remove();
            }
        }
        return kept == was.size() ? Outcome.EXACT : Outcome.FAILED;
    }

    /** How many of the first wanted ones are among the others, in the same order. */
    private static int foundInOrder(List<Object> wanted, List<Object> others) {
        int found = 0;
        for (Object other : others) {
            found += found < wanted.size() && other.equals(wanted.get(found)) ? 1 : 0;
        }
        return found;
    }

    private Outcome mendKeys(@Nullable Object[] parts) {
        if (codec.offset() > 0 && !token.apply(parts[0]).equals(token.apply(codec.partsOf(live)[0]))) {
            return Outcome.FAILED; // the comparator has been replaced
        }
        Map<Object, Integer> missing = new LinkedHashMap<>();
        for (int i = codec.offset(); i < parts.length; i += live instanceof Map ? 2 : 1) {
            missing.put(token.apply(parts[i]), i);
        }
        if (live instanceof Map<?, ?> map) {
            mendMap((Map<@Nullable Object, @Nullable Object>) map, parts, missing);
        } else {
            var set = (Set<@Nullable Object>) live;
            set.removeIf(element -> missing.remove(token.apply(element)) == null);
            missing.values().forEach(index -> set.add(parts[index]));
        }
        // A key that is added again goes to the end of its bucket. Only readers that take no lock are worth another
        // order.
        boolean orderCounts = live instanceof SequencedMap
                || live instanceof SequencedCollection
                || !(missing.isEmpty() || live instanceof ConcurrentMap);
        List<Object> is = liveTokens();
        if (orderCounts ? !is.equals(tokens(Arrays.asList(parts))) : is.size() != parts.length) {
            return Outcome.FAILED;
        }
        return missing.isEmpty() ? Outcome.EXACT : Outcome.MOVED;
    }

    /** {@code missing} gives each saved key's index in the parts. Those that the map still has are taken out of it. */
    private void mendMap(
            Map<@Nullable Object, @Nullable Object> map, @Nullable Object[] parts, Map<Object, Integer> missing) {
        for (var entries = map.entrySet().iterator(); entries.hasNext(); ) {
            var entry = entries.next();
            Integer index = missing.remove(token.apply(entry.getKey()));
            if (index == null) {
                entries.remove();
            } else if (!token.apply(entry.getValue()).equals(token.apply(parts[index + 1]))) {
                var _ = map instanceof ConcurrentMap
                        ? map.put(entry.getKey(), parts[index + 1])
                        : entry.setValue(parts[index + 1]);
            }
        }
        missing.values().forEach(index -> map.put(parts[index], parts[index + 1]));
    }

    private List<Object> liveTokens() {
        return tokens(Arrays.asList(codec.partsOf(live)));
    }

    private List<Object> tokens(Collection<@Nullable Object> elements) {
        List<Object> tokens = new ArrayList<>();
        elements.forEach(element -> tokens.add(token.apply(element)));
        return tokens;
    }
}
