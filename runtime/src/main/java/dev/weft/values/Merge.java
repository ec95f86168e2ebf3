package dev.weft.values;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Repeats on a saved array or collection what has happened to it between two later times, element by element. It gives
 * up wherever the three could be aligned in more than one way.
 */
@SuppressWarnings("unchecked")
final class Merge {
    private final Kinds kinds;

    /** The live elements that went into the saved value, and those that did not. */
    final List<@Nullable Object> taken = new ArrayList<>();

    final List<@Nullable Object> left = new ArrayList<>();

    Merge(Kinds kinds) {
        this.kinds = kinds;
    }

    /** Changes {@code saved}, which is of no use afterwards if this returns false. */
    boolean apply(Object saved, Object before, Object now) {
        if (saved.getClass() != now.getClass() || before.getClass() != now.getClass()) {
            return false;
        }
        if (now.getClass().isArray()) {
            return arrays(saved, before, now);
        }
        return kinds.of(now.getClass()) instanceof CollectionKind
                && switch (now) {
                    case Map<?, ?> map -> maps((Map<Object, @Nullable Object>) saved, (Map<?, ?>) before, map);
                    case Set<?> set -> sets((Set<Object>) saved, (Set<?>) before, set);
                    case Collection<?> row ->
                        rows((Collection<@Nullable Object>) saved, ((Collection<?>) before).toArray(), row.toArray());
                    default -> false;
                };
    }

    private boolean arrays(Object saved, Object before, Object now) {
        int length = Array.getLength(now);
        boolean merged = Array.getLength(saved) == length && Array.getLength(before) == length;
        for (int i = 0; merged && i < length; i++) {
            int index = i;
            Object element = Array.get(now, i);
            merged =
                    element(Array.get(saved, i), Array.get(before, i), element, () -> Array.set(saved, index, element));
        }
        return merged;
    }

    private boolean maps(Map<Object, @Nullable Object> saved, Map<?, ?> before, Map<?, ?> now) {
        if (!arePlain(now.keySet()) || !arePlain(before.keySet())) {
            return false;
        }
        before.keySet().stream().filter(key -> !now.containsKey(key)).forEach(saved::remove);
        for (Map.Entry<?, ?> entry : now.entrySet()) {
            Object key = entry.getKey();
            Object value = entry.getValue();
            if (!before.containsKey(key)) {
                taken.add(value);
                saved.put(key, value);
            } else if (!element(saved.get(key), before.get(key), value, () -> saved.put(key, value))) {
                return false;
            }
        }
        return true;
    }

    private boolean sets(Set<Object> saved, Set<?> before, Set<?> now) {
        if (!arePlain(now) || !arePlain(before)) {
            return false;
        }
        before.stream().filter(key -> !now.contains(key)).forEach(saved::remove);
        now.stream().filter(key -> !before.contains(key)).forEach(saved::add);
        return true;
    }

    /** Only additions at the end: any other change may have moved the elements. */
    private boolean rows(Collection<@Nullable Object> saved, @Nullable Object[] before, @Nullable Object[] now) {
        if (now.length <= before.length || !same(Arrays.copyOf(now, before.length), before)) {
            return false;
        }
        List<@Nullable Object> all = Arrays.asList(now);
        left.addAll(all.subList(0, before.length));
        taken.addAll(all.subList(before.length, now.length));
        return taken.stream().allMatch(saved instanceof Queue<@Nullable Object> queue ? queue::offer : saved::add);
    }

    /** Where both sides have changed an element, the later value stands, unless it has parts of its own. */
    private boolean element(@Nullable Object saved, @Nullable Object before, @Nullable Object now, Runnable take) {
        if (same(before, now)) {
            if (!isPlain(now)) {
                left.add(now);
            }
            return true;
        }
        if (isPlain(now) || same(saved, before)) {
            taken.add(now);
            take.run();
            return true;
        }
        return false;
    }

    private boolean same(@Nullable Object one, @Nullable Object other) {
        return (hasNoIdentity(one) && hasNoIdentity(other))
                ? Objects.equals(one, other)
                : Image.of(kinds, one).matches(Image.of(kinds, other));
    }

    private boolean arePlain(Collection<?> keys) {
        return keys.stream().allMatch(this::isPlain);
    }

    /** Whether a copy equals it, now and later. */
    private boolean isPlain(@Nullable Object value) {
        return value == null
                || hasNoIdentity(value)
                || Image.of(kinds, value).objects().stream().allMatch(part -> part instanceof Record);
    }

    private boolean hasNoIdentity(@Nullable Object value) {
        return value == null
                || value instanceof String
                || value instanceof Integer
                || value instanceof Long
                || value instanceof Boolean
                || !kinds.of(value.getClass()).hasIdentity;
    }
}
