package dev.weft.values.graph;

import dev.weft.RefusedError;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.keys.DistinctKeys;
import dev.weft.values.keys.KeyErrors;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.Classes;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * Refuses a graph whose keys would be lost or out of order in a copy because they depend on transient fields. Only a trial copy
 * can tell, so one is made only if a collection has such a field in or near a key, or its comparator.
 */
final class KeyCheck {
    /** How far below a key, or a comparator, a transient field is looked for. */
    private static final int DISTANCE = 6;

    private static final ClassValue<Boolean> HAS_EQUALS = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return Classes.overrides(type, "equals", Object.class);
        }
    };

    /** The sets and maps of a state that are copied by themselves, to see if the copies find their keys. */
    private final IdentityHashMap<Object, WalkNode> doubtful = new IdentityHashMap<>();

    /** The collections that need a {@link TransientOrderCheck}. */
    private final Set<WalkNode> ordered = new LinkedHashSet<>();

    /** Those of them whose keys' {@code equals} it must try too. */
    private final List<WalkNode> hashed = new ArrayList<>();

    /** The value that the parent is writing is a part of a state, and loses some fields. */
    void notePart(WalkNode parent) {
        forEachKeyed(parent, (node, index) -> {
            if (node.value() instanceof Queue) {
                ordered.add(node);
            } else if (isKey(node, index)) {
                doubtful.put(node.value(), node);
            }
        });
    }

    /** The value that the parent is writing is in a call, and loses some fields. A call's hash keys are checked as they are read. */
    void noteInCall(WalkNode parent) {
        forEachKeyed(parent, (node, _) -> {
            if (node.codec().is(TypeCodec.ORDERED)) {
                ordered.add(node);
            }
        });
    }

    /** The value that the parent is writing is the shared object itself, which loses some fields. */
    void noteBody(WalkNode parent) {
        forEachKeyed(parent, (node, index) -> {
            if (node.codec().is(TypeCodec.ORDERED) || (node != parent && isKey(node, index))) {
                ordered.add(node);
            }
        });
    }

    /** Shows the action each collection near above that has the value in a key or its comparator, and which part that is. */
    private static void forEachKeyed(WalkNode parent, ObjIntConsumer<WalkNode> action) {
        int index = parent.begun - 1;
        WalkNode node = parent;
        for (int i = 0; node != null && i < DISTANCE; i++, index = node.index, node = node.parent()) {
            int first = node.codec() instanceof ObjectCodec object ? object.references().length : 0;
            if (node.codec().is(TypeCodec.SETTLES | TypeCodec.ORDERED)
                    && index >= first
                    && (!(node.value() instanceof Map) || index == first || (node.parts().length - index) % 2 == 0)) {
                node.keep();
                action.accept(node, index);
            }
        }
    }

    private static boolean isKey(WalkNode node, int index) {
        Object key = node.parts()[index];
        return key != null
                && (node.value() instanceof SortedSet
                        || node.value() instanceof SortedMap
                        || HAS_EQUALS.get(key.getClass()));
    }

    /** Has {@link #run} compare only copies, whose locks are free. */
    void spareOriginals() {
        ordered.addAll(doubtful.values());
        doubtful.values().stream()
                .filter(node -> !node.codec().is(TypeCodec.ORDERED))
                .forEach(hashed::add);
        doubtful.clear();
    }

    boolean isEmpty() {
        return doubtful.isEmpty() && ordered.isEmpty();
    }

    void run(GraphCodec graphs, String subject, Supplier<TransientOrderCheck> orders) {
        WalkNode dependent = ordered.isEmpty() ? null : orders.get().maybeDependent(List.copyOf(ordered));
        if (dependent == null && !hashed.isEmpty()) {
            dependent = orders.get().maybeUnequal(hashed);
        }
        if (dependent != null) {
            throw KeyErrors.transientKeys(null).refusal(subject + dependent.path(-1));
        }
        doubtful.keySet().removeIf(collection -> DistinctKeys.isExcused(keys(collection)));
        if (doubtful.isEmpty()) {
            return;
        }
        Object[] originals = doubtful.keySet().toArray();
        byte[] bytes = graphs.encode(originals, GraphWriter.Hashes.ALL).bytes();
        int at = 0;
        try {
            Object[] copies = bytes == null ? originals : read(graphs, bytes);
            for (; bytes != null && at < originals.length; at++) {
                // A key that compares some part by identity is missed too, but then one copy also misses another's.
                if (findsItsOwn(originals[at])
                        && !finds(copies[at], originals[at])
                        && finds(read(graphs, bytes)[at], copies[at])) {
                    throw KeyErrors.keysCollapsed();
                }
            }
        } catch (RefusedError | RuntimeException e) {
            WalkNode node = Objects.requireNonNull(doubtful.get(originals[at]));
            throw KeyErrors.transientKeys(e).refusal(subject + node.path(-1));
        }
    }

    private static Object[] read(GraphCodec graphs, byte[] bytes) {
        GraphReader reader = graphs.newReader();
        reader.readTrial(new In(bytes), null, Reading.TRIAL);
        return (Object[]) reader.table().objects().getFirst();
    }

    /** One whose keys have changed may find them by luck, so it must also be as it would be if they were added afresh. */
    private static boolean findsItsOwn(Object collection) {
        try {
            Collection<?> keys = keys(collection);
            boolean isSound =
                    keys instanceof SortedSet<?> sorted ? isInOrder(sorted) : new HashSet<>(keys).size() == keys.size();
            return isSound && finds(collection, collection);
        } catch (RuntimeException _) {
            return false;
        }
    }

    private static <T> boolean isInOrder(SortedSet<T> keys) {
        TreeSet<T> again = new TreeSet<>(keys.comparator());
        keys.forEach(again::add);
        return new ArrayList<>(again).equals(new ArrayList<>(keys));
    }

    private static boolean finds(Object collection, Object other) {
        return keys(collection).containsAll(keys(other));
    }

    private static Collection<?> keys(Object collection) {
        return collection instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) collection;
    }
}
