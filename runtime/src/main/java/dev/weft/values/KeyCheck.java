package dev.weft.values;

import dev.weft.RefusedError;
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
            return ClassFiles.overrides(type, "equals", Object.class);
        }
    };

    private final IdentityHashMap<Object, Node> doubtful = new IdentityHashMap<>();

    /** The value that the parent is writing loses some fields. */
    void note(Node parent) {
        int index = parent.begun - 1;
        Node node = parent;
        for (int i = 0; node != null && i < DISTANCE; i++, index = node.index, node = node.parent) {
            if (isKey(node, index)) {
                node.keep();
                doubtful.put(node.value, node);
            }
        }
    }

    private static boolean isKey(Node node, int index) {
        boolean wrapper = node.kind instanceof ObjectKind object && object.base == null;
        boolean keyed = node.value instanceof Set
                || (node.value instanceof Map && (index == 0 || (node.parts.length - index) % 2 == 0));
        Object key = node.parts[index];
        return keyed
                && !wrapper
                && key != null
                && (node.value instanceof SortedSet
                        || node.value instanceof SortedMap
                        || HAS_EQUALS.get(key.getClass()));
    }

    void run(Kinds kinds, String subject) {
        if (doubtful.isEmpty()) {
            return;
        }
        Object[] originals = doubtful.keySet().toArray();
        byte[] bytes = Image.withHashes(kinds, originals).bytes();
        int at = 0;
        try {
            Object[] copies = bytes == null ? originals : read(kinds, bytes);
            for (; bytes != null && at < originals.length; at++) {
                // A copy may also miss a key that compares some part by identity, but then it misses another copy's
                // too.
                if (!finds(copies[at], originals[at])
                        && finds(originals[at], originals[at])
                        && finds(read(kinds, bytes)[at], copies[at])) {
                    throw Refusals.keysCollapsed();
                }
            }
        } catch (RefusedError | RuntimeException e) {
            Node node = Objects.requireNonNull(doubtful.get(originals[at]));
            throw Refusals.transientKeys(e).refusal(subject + node.path(-1));
        }
    }

    private static Object[] read(Kinds kinds, byte[] bytes) {
        return (Object[]) Objects.requireNonNull(new GraphReader(kinds, new In(bytes)).readValues()[0]);
    }

    private static boolean finds(Object collection, Object other) {
        return keys(collection).containsAll(keys(other));
    }

    private static Collection<?> keys(Object collection) {
        return collection instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) collection;
    }
}
