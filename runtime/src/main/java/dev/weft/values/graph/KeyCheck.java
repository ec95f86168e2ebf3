package dev.weft.values.graph;

import dev.weft.RefusedError;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.Classes;
import dev.weft.wire.In;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;

/**
 * Refuses a state whose keys would be lost on loading because they depend on transient fields. Only a trial copy can
 * tell, so it is made only of the collections that have such a field in or near a key.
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

    private final IdentityHashMap<Object, WalkNode> doubtful = new IdentityHashMap<>();

    /** The value that the parent is writing loses some fields. */
    void note(WalkNode parent) {
        int index = parent.begun - 1;
        WalkNode node = parent;
        for (int i = 0; node != null && i < DISTANCE; i++, index = node.index, node = node.parent()) {
            if (isKey(node, index)) {
                node.keep();
                doubtful.put(node.value(), node);
            }
        }
    }

    private static boolean isKey(WalkNode node, int index) {
        boolean wrapper = node.codec() instanceof ObjectCodec object && !object.hasJdkSuperclass();
        boolean keyed = node.value() instanceof Set
                || (node.value() instanceof Map && (index == 0 || (node.parts().length - index) % 2 == 0));
        Object key = node.parts()[index];
        return keyed
                && !wrapper
                && key != null
                && (node.value() instanceof SortedSet
                        || node.value() instanceof SortedMap
                        || HAS_EQUALS.get(key.getClass()));
    }

    void run(GraphCodec graphs, String subject) {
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
                if (!finds(copies[at], originals[at])
                        && finds(originals[at], originals[at])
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
        return (Object[]) Objects.requireNonNull(graphs.readValues(new In(bytes))[0]);
    }

    private static boolean finds(Object collection, Object other) {
        return keys(collection).containsAll(keys(other));
    }

    private static Collection<?> keys(Object collection) {
        return collection instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) collection;
    }
}
