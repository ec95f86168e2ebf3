package dev.weft.values;

import dev.weft.model.Ref;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Repeats on one object's saved {@link Shape} what has happened to it between two later times: field by field, element
 * by element, or key by key. Where both have changed one place, the later value stands. It gives up if the three could
 * be lined up in more than one way.
 */
final class Merge {
    private final Kinds kinds;

    Merge(Kinds kinds) {
        this.kinds = kinds;
    }

    /** Null if it gives up. {@code written} has the keys, or the names of fields, that count as changed in any case. */
    @Nullable
    Shape of(Object value, Kind kind, Shape saved, Shape before, Shape now, List<@Nullable Object> written) {
        Shape merged = of(value, kind, saved, before, now);
        if (merged == null || written.isEmpty()) {
            return merged;
        }
        if (kind instanceof CollectionKind collection && (value instanceof Map || value instanceof Set)) {
            return withKeys(value, collection.offset(), merged, now, written);
        }
        if (kind instanceof ObjectKind object && !(value instanceof Map || value instanceof Set)) {
            for (Slot slot : object.slots.values()) {
                merged = written.contains(slot.field.getName()) ? merged.with(object, slot, now) : merged;
            }
        }
        return merged;
    }

    private Shape withKeys(Object value, int fixed, Shape merged, Shape now, List<@Nullable Object> written) {
        int stride = value instanceof Map ? 2 : 1;
        boolean byIdentity = value instanceof IdentityHashMap;
        List<@Nullable Object> old = Arrays.asList(merged.parts());
        var entries = entries(old.subList(fixed, old.size()), stride, byIdentity);
        var later = entries(Arrays.asList(now.parts()).subList(fixed, now.parts().length), stride, byIdentity);
        entries(written, 1, byIdentity).keySet().forEach(key -> entries.compute(key, (_, _) -> later.get(key)));
        List<@Nullable Object> parts = new ArrayList<>(old.subList(0, fixed));
        entries.values().forEach(parts::addAll);
        return new Shape(merged.head(), parts.toArray());
    }

    private @Nullable Shape of(Object value, Kind kind, Shape saved, Shape before, Shape now) {
        byte[] head = head(value, kind, saved.head(), before.head(), now.head());
        @Nullable
        Object[] parts = same(before.parts(), now.parts())
                ? saved.parts()
                : same(saved.parts(), before.parts())
                        ? now.parts()
                        : parts(
                                value,
                                kind,
                                Arrays.asList(saved.parts()),
                                Arrays.asList(before.parts()),
                                Arrays.asList(now.parts()));
        return head == null || parts == null ? null : new Shape(head, parts);
    }

    boolean isSame(Shape one, Shape other) {
        return Arrays.equals(one.head(), other.head()) && same(one.parts(), other.parts());
    }

    private static byte @Nullable [] head(Object value, Kind kind, byte[] saved, byte[] before, byte[] now) {
        if (Arrays.equals(before, now)) {
            return saved;
        }
        // A collection's head is only its table's size, and an adder is one variable.
        if (Arrays.equals(saved, before)
                || kind instanceof CollectionKind
                || (value instanceof Number && !(kind instanceof ObjectKind))) {
            return now;
        }
        if (saved.length != now.length || before.length != now.length) {
            return null;
        }
        byte[] merged = saved.clone();
        int at = 0;
        for (int width : widths(value, kind, now.length)) {
            if (!Arrays.equals(before, at, at + width, now, at, at + width)) {
                System.arraycopy(now, at, merged, at, width);
            }
            at += width;
        }
        return Arrays.equals(before, at, now.length, now, at, now.length) ? merged : null;
    }

    private static int[] widths(Object value, Kind kind, int length) {
        if (kind instanceof ObjectKind object) {
            return object.slots.values().stream()
                    .mapToInt(slot -> slot.primitive.width)
                    .toArray();
        }
        int width = value.getClass().isArray() ? Primitive.of(value.getClass().getComponentType()).width : 0;
        return IntStream.generate(() -> width)
                .limit(width == 0 ? 0 : length / width)
                .toArray();
    }

    private @Nullable Object @Nullable [] parts(
            Object value,
            Kind kind,
            List<@Nullable Object> saved,
            List<@Nullable Object> before,
            List<@Nullable Object> now) {
        int own = kind instanceof ObjectKind object ? object.references.length : 0;
        Kind inner = kind instanceof ObjectKind object && object.base != null ? object.base.kind : kind;
        if (!(inner instanceof CollectionKind collection)) {
            return saved.size() == now.size() && before.size() == now.size()
                    ? places(saved, before, now).toArray()
                    : null;
        }
        int fixed = own + collection.offset();
        List<@Nullable Object> merged = places(saved.subList(0, fixed), before, now);
        List<@Nullable Object> old = saved.subList(fixed, saved.size());
        List<@Nullable Object> earlier = before.subList(fixed, before.size());
        List<@Nullable Object> later = now.subList(fixed, now.size());
        List<@Nullable Object> rest = value instanceof Map || value instanceof Set
                ? keyed(old, earlier, later, value instanceof Map ? 2 : 1, value instanceof IdentityHashMap)
                : row(old, earlier, later, value instanceof List);
        if (rest == null) {
            return null;
        }
        merged.addAll(rest);
        return merged.toArray();
    }

    private List<@Nullable Object> places(
            List<@Nullable Object> saved, List<@Nullable Object> before, List<@Nullable Object> now) {
        List<@Nullable Object> merged = new ArrayList<>(saved);
        for (int i = 0; i < Math.min(saved.size(), now.size()); i++) {
            if (!same(before.get(i), now.get(i))) {
                merged.set(i, now.get(i));
            }
        }
        return merged;
    }

    private List<@Nullable Object> keyed(
            List<@Nullable Object> saved,
            List<@Nullable Object> before,
            List<@Nullable Object> now,
            int stride,
            boolean byIdentity) {
        var merged = entries(saved, stride, byIdentity);
        var earlier = entries(before, stride, byIdentity);
        entries(now, stride, byIdentity).forEach((key, entry) -> {
            List<@Nullable Object> was = earlier.remove(key);
            if (was == null || !same(was.toArray(), entry.toArray())) {
                merged.put(key, entry);
            }
        });
        merged.keySet().removeAll(earlier.keySet());
        List<@Nullable Object> parts = new ArrayList<>();
        merged.values().forEach(parts::addAll);
        return parts;
    }

    /** A shared object's own {@code equals} is a call, so it goes by its name. */
    private Map<@Nullable Object, List<@Nullable Object>> entries(
            List<@Nullable Object> parts, int stride, boolean byIdentity) {
        Map<@Nullable Object, List<@Nullable Object>> entries = new LinkedHashMap<>();
        for (int i = 0; i < parts.size(); i += stride) {
            Object key = parts.get(i);
            Ref ref = key == null ? null : kinds.references.refOf(key);
            entries.put(ref != null ? ref : byIdentity ? new Itself(key) : key, parts.subList(i, i + stride));
        }
        return entries;
    }

    private record Itself(@Nullable Object value) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Itself itself && itself.value == value;
        }

        @Override
        public int hashCode() {
            return System.identityHashCode(value);
        }
    }

    /** Elements were set in their places, or else some were removed and others added at the end. */
    private @Nullable List<@Nullable Object> row(
            List<@Nullable Object> saved, List<@Nullable Object> before, List<@Nullable Object> now, boolean isList) {
        int[] set = isList && before.size() == now.size()
                ? IntStream.range(0, now.size())
                        .filter(i -> !same(before.get(i), now.get(i)))
                        .toArray()
                : new int[0];
        boolean inPlace = set.length > 0
                && Arrays.stream(set)
                        .allMatch(i -> i < saved.size()
                                && (same(saved.get(i), before.get(i))
                                        || (set.length == 1 && saved.size() == now.size())));
        List<@Nullable Object> shifted = inPlace && set.length == 1 ? null : shifted(saved, before, now);
        return shifted == null && inPlace ? places(saved, before, now) : shifted;
    }

    private @Nullable List<@Nullable Object> shifted(
            List<@Nullable Object> saved, List<@Nullable Object> before, List<@Nullable Object> now) {
        List<Integer> removed = new ArrayList<>();
        int kept = 0;
        for (int i = 0; i < before.size(); i++) {
            if (kept < now.size() && same(before.get(i), now.get(kept))) {
                kept++;
            } else {
                removed.add(i);
            }
        }
        List<@Nullable Object> added = now.subList(kept, now.size());
        List<@Nullable Object> merged = new ArrayList<>(saved);
        for (int i : removed.reversed()) {
            Object gone = before.get(i);
            if (added.stream().anyMatch(element -> same(element, gone))) {
                return null; // it has moved
            }
            int at = i < merged.size() && same(merged.get(i), gone)
                    ? i
                    : IntStream.range(0, merged.size())
                            .filter(j -> same(merged.get(j), gone))
                            .findFirst()
                            .orElse(-1);
            if (at >= 0) {
                merged.remove(at);
            }
        }
        merged.addAll(added);
        return merged;
    }

    private boolean same(@Nullable Object[] some, @Nullable Object[] others) {
        return some.length == others.length && IntStream.range(0, some.length).allMatch(i -> same(some[i], others[i]));
    }

    /** Objects are themselves, and plain values are as good as their equals. */
    private boolean same(@Nullable Object one, @Nullable Object other) {
        if (one == other || one == null || other == null || one.getClass() != other.getClass()) {
            return one == other;
        }
        Ref ref = kinds.references.refOf(one);
        if (ref != null) {
            return ref.equals(kinds.references.refOf(other));
        }
        boolean plain = one instanceof String
                || one instanceof Integer
                || one instanceof Long
                || one instanceof Boolean
                || !kinds.of(one.getClass()).hasIdentity;
        return plain && Objects.equals(one, other);
    }
}
