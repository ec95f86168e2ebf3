package dev.weft.values;

import dev.weft.model.Ref;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

    /** Null if it gives up. The places in {@code writes} count as changed in any case. */
    @Nullable
    Shape of(Object value, Kind kind, Shape saved, Shape before, Shape now, @Nullable Writes writes) {
        if (writes != null && writes.everywhere) {
            boolean hasOwnFields = kind instanceof ObjectKind object && object.base != null && !object.slots.isEmpty();
            Shape own = hasOwnFields ? of(value, kind, saved, before, now) : now;
            return own == null ? null : now.with(fields(hasOwnFields ? kind : null), own);
        }
        Shape merged = of(value, kind, saved, before, now);
        if (merged == null || writes == null) {
            return merged;
        }
        if (value.getClass().isArray()) {
            IntStream indices = writes.indices.stream().filter(index -> index < Array.getLength(value));
            return merged.with(indices.mapToObj(index -> Place.element(value, index)), now);
        }
        merged = merged.with(fields(kind).filter(place -> writes.fields.contains(place.name())), now);
        int fixed = partsBeforeElements(kind);
        if (fixed >= 0) {
            return withElements(value, fixed, merged, before, now, writes);
        }
        return value instanceof BitSet && !isSame(merged, now) ? null : merged;
    }

    private @Nullable Shape withElements(
            Object value, int fixed, Shape merged, Shape before, Shape now, Writes writes) {
        List<@Nullable Object> parts = new ArrayList<>(Arrays.asList(merged.parts()));
        List<@Nullable Object> elements = parts.subList(fixed, parts.size());
        List<@Nullable Object> later = Arrays.asList(now.parts()).subList(fixed, now.parts().length);
        if (value instanceof Map || value instanceof Set) {
            int stride = value instanceof Map ? 2 : 1;
            boolean byIdentity = value instanceof IdentityHashMap;
            var entries = entries(new ArrayList<>(elements), stride, byIdentity);
            var present = entries(later, stride, byIdentity);
            entries(writes.keys, 1, byIdentity)
                    .keySet()
                    .forEach(key -> entries.compute(key, (_, _) -> present.get(key)));
            elements.clear();
            entries.values().forEach(elements::addAll);
        } else {
            for (int index :
                    writes.indices.stream().filter(i -> i < later.size()).toArray()) {
                if (elements.size() == later.size()) {
                    elements.set(index, later.get(index));
                } else if (index >= elements.size() || !same(elements.get(index), later.get(index))) {
                    return null; // there is no telling which saved element that is
                }
            }
            for (Object gone : writes.keys) {
                // A removal that found its element is merged already.
                int at = indexOf(gone, elements);
                if (at >= 0 && indexOf(gone, later) < 0 && indexOf(gone, Arrays.asList(before.parts())) < 0) {
                    elements.remove(at);
                }
            }
        }
        return new Shape(merged.head(), parts.toArray());
    }

    private int indexOf(@Nullable Object element, List<@Nullable Object> elements) {
        Object wanted = key(element, false);
        return IntStream.range(0, elements.size())
                .filter(i -> Objects.equals(wanted, key(elements.get(i), false)))
                .findFirst()
                .orElse(-1);
    }

    /** Whether both have changed one element of an array, or one field that is not volatile. */
    boolean overwrites(Object value, Kind kind, Shape saved, Shape before, Shape now) {
        return !isSame(saved, before)
                && Stream.concat(elements(value), fields(kind).filter(place -> !place.isVolatile()))
                        .anyMatch(place -> !same(place, saved, before) && !same(place, before, now));
    }

    /** Whether they have changed different elements of an array. */
    boolean interleaves(Object value, Shape saved, Shape before, Shape now) {
        return !isSame(saved, before)
                && elements(value).anyMatch(place -> same(place, saved, before) && !same(place, before, now));
    }

    private boolean same(Place place, Shape one, Shape other) {
        return place.width() == 0
                ? same(one.parts()[place.at()], other.parts()[place.at()])
                : place.hasSameBytes(one, other);
    }

    private static Stream<Place> fields(@Nullable Kind kind) {
        return kind instanceof ObjectKind object ? Place.fieldsOf(object).stream() : Stream.empty();
    }

    private static Stream<Place> elements(Object value) {
        return IntStream.range(0, value.getClass().isArray() ? Array.getLength(value) : 0)
                .mapToObj(index -> Place.element(value, index));
    }

    /** Negative unless it is a collection. */
    private static int partsBeforeElements(Kind kind) {
        int own = kind instanceof ObjectKind object ? object.references.length : 0;
        Kind inner = kind instanceof ObjectKind object && object.base != null ? object.base.kind : kind;
        return inner instanceof CollectionKind collection ? own + collection.offset() : -1;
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
        for (var places = Stream.concat(fields(kind), elements(value)).iterator(); places.hasNext(); ) {
            Place place = places.next();
            if (!Arrays.equals(before, at, at + place.width(), now, at, at + place.width())) {
                System.arraycopy(now, at, merged, at, place.width());
            }
            at += place.width();
        }
        return Arrays.equals(before, at, now.length, now, at, now.length) ? merged : null;
    }

    private @Nullable Object @Nullable [] parts(
            Object value,
            Kind kind,
            List<@Nullable Object> saved,
            List<@Nullable Object> before,
            List<@Nullable Object> now) {
        int fixed = partsBeforeElements(kind);
        if (fixed < 0) {
            return saved.size() == now.size() && before.size() == now.size()
                    ? places(saved, before, now).toArray()
                    : null;
        }
        List<@Nullable Object> merged = places(saved.subList(0, fixed), before, now);
        List<@Nullable Object> old = saved.subList(fixed, saved.size());
        List<@Nullable Object> earlier = before.subList(fixed, before.size());
        List<@Nullable Object> later = now.subList(fixed, now.size());
        List<@Nullable Object> rest = value instanceof Map || value instanceof Set
                ? keyed(old, earlier, later, value instanceof Map ? 2 : 1, value instanceof IdentityHashMap)
                : row(old, earlier, later, value instanceof List);
        if (rest == null && value instanceof Deque) {
            List<@Nullable Object> backwards = shifted(old.reversed(), earlier.reversed(), later.reversed());
            rest = backwards == null ? null : backwards.reversed(); // elements were added at the front
        }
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

    private Map<@Nullable Object, List<@Nullable Object>> entries(
            List<@Nullable Object> parts, int stride, boolean byIdentity) {
        Map<@Nullable Object, List<@Nullable Object>> entries = new LinkedHashMap<>();
        for (int i = 0; i < parts.size(); i += stride) {
            entries.put(key(parts.get(i), byIdentity), parts.subList(i, i + stride));
        }
        return entries;
    }

    /** A shared object's own {@code equals} is a call, so it goes by its name. */
    private @Nullable Object key(@Nullable Object key, boolean byIdentity) {
        Ref ref = key == null ? null : kinds.references.refOf(key);
        return ref != null ? ref : byIdentity ? new Itself(key) : key;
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
