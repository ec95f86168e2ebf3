package dev.weft.values;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Repeats on a saved value what has happened to it between two later times, element by element and field by field. It gives
 * up wherever the three could be aligned in more than one way.
 */
@SuppressWarnings("unchecked")
final class Merge {
    private static final int MOST_DEPTH = 32;

    private final Kinds kinds;

    /** Objects that other fields lead to. They are changed in place, so that they stay shared. */
    private final Set<Object> shared;

    /** The live objects that have been entered, with their earlier selves. */
    private final IdentityHashMap<Object, Object> entered = new IdentityHashMap<>();

    /** The live elements that went into the saved value, and those that did not. */
    private final List<@Nullable Object> taken = new ArrayList<>();

    private final List<@Nullable Object> left = new ArrayList<>();
    private int depth;

    Merge(Kinds kinds, Set<Object> shared) {
        this.kinds = kinds;
        this.shared = shared;
    }

    /** Whether no part is in the result twice, once as a saved copy and once as itself. */
    boolean isConsistent() {
        Set<Object> copied = Collections.newSetFromMap(new IdentityHashMap<>());
        copied.addAll(Image.of(kinds, left.toArray()).objects());
        return Image.of(kinds, taken.toArray()).objects().stream()
                .noneMatch(part -> !kinds.of(part.getClass()).is(Kind.IMMUTABLE)
                        && (copied.contains(part) || shared.contains(part) || entered.containsKey(part)));
    }

    /** Changes {@code saved} in place. It is of no use afterwards if this returns false. */
    private boolean apply(@Nullable Object saved, @Nullable Object before, @Nullable Object now) {
        if (saved == null
                || before == null
                || now == null
                || saved.getClass() != now.getClass()
                || before.getClass() != now.getClass()
                || depth == MOST_DEPTH) {
            return false;
        }
        Object known = entered.putIfAbsent(now, before);
        if (known != null) {
            return known == before;
        }
        depth++;
        boolean merged = contents(saved, before, now);
        depth--;
        return merged;
    }

    private boolean contents(Object saved, Object before, Object now) {
        if (now.getClass().isArray()) {
            return arrays(saved, before, now);
        }
        if (now instanceof AtomicReference<?> atomic) {
            var to = (AtomicReference<@Nullable Object>) saved;
            Object value = atomic.get();
            return variable(to.get(), ((AtomicReference<?>) before).get(), value, () -> to.set(value));
        }
        if (kinds.of(now.getClass()) instanceof ObjectKind kind) {
            return kind.base == null && objects(kind, saved, before, now);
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

    private boolean objects(ObjectKind kind, Object saved, Object before, Object now) {
        for (Slot slot : kind.slots.values()) {
            Object value = slot.get(now);
            Object earlier = slot.get(before);
            // A record is replaced, never changed.
            if ((now instanceof Record || now.getClass().isHidden())
                    ? !isKept(earlier, value) && !apply(slot.get(saved), earlier, value)
                    : !variable(slot.get(saved), earlier, value, () -> slot.set(saved, value))) {
                return false;
            }
        }
        return true;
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
            } else if (!variable(saved.get(key), before.get(key), value, () -> saved.put(key, value))) {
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

    /** Removals from the front, changes to elements that have stayed in place, and additions at the end. */
    private boolean rows(Collection<@Nullable Object> saved, @Nullable Object[] before, @Nullable Object[] now) {
        @Nullable Object[] old = saved.toArray();
        int gone = before.length - now.length;
        if (gone > 0) {
            if (gone > old.length
                    || !same(Arrays.copyOfRange(before, gone, before.length), now)
                    || !same(Arrays.copyOf(before, gone), Arrays.copyOf(old, gone))) {
                return false;
            }
            saved.clear();
            saved.addAll(Arrays.asList(old).subList(gone, old.length));
            return true;
        }
        for (int i = 0; i < before.length; i++) {
            int index = i;
            if (!isKept(before[i], now[i])
                    && !(i < old.length
                            && same(old[i], before[i])
                            && saved instanceof List<@Nullable Object> list
                            && element(old[i], before[i], now[i], () -> list.set(index, now[index])))) {
                return false;
            }
        }
        List<@Nullable Object> added = Arrays.asList(now).subList(before.length, now.length);
        taken.addAll(added);
        return added.stream().allMatch(saved instanceof Queue<@Nullable Object> queue ? queue::offer : saved::add);
    }

    /** A place that has a name or a key, so that the three values in it stand for one another. */
    boolean variable(@Nullable Object saved, @Nullable Object before, @Nullable Object now, Runnable take) {
        return element(saved, before, now, take) || apply(saved, before, now);
    }

    /** Where both sides have changed an element, the later value stands, unless it has parts that can change. */
    private boolean element(@Nullable Object saved, @Nullable Object before, @Nullable Object now, Runnable take) {
        if (isKept(before, now)) {
            return true;
        }
        boolean same = same(saved, before);
        if (same && (leadsToShared(saved) || leadsToShared(now))) {
            return apply(saved, before, now);
        }
        if (same || isFrozen(now) || JdkTypes.isVariable(now)) {
            taken.add(now);
            take.run();
            return true;
        }
        return false;
    }

    private boolean leadsToShared(@Nullable Object value) {
        return !shared.isEmpty()
                && !hasNoIdentity(value)
                && Image.of(kinds, value).objects().stream().anyMatch(shared::contains);
    }

    private boolean isKept(@Nullable Object before, @Nullable Object now) {
        boolean kept = same(before, now);
        if (kept && !hasNoIdentity(now)) {
            left.add(now);
        }
        return kept;
    }

    private boolean isFrozen(@Nullable Object value) {
        return hasNoIdentity(value)
                || Image.of(kinds, value).objects().stream()
                        .allMatch(part -> part instanceof Record
                                || kinds.of(part.getClass()).is(Kind.IMMUTABLE));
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
