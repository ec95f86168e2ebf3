package dev.weft.values.keys;

import dev.weft.values.codec.KeyFaults;
import dev.weft.values.object.KeyTable;
import dev.weft.values.object.SavedData;
import dev.weft.values.object.SerialHooks;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Modifier;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lays out the keys of libraries' sets and maps anew, much as their own serialisation would. Each stays the same object, so its
 * holders and views stay right. No key or value is lost: what would lose one is undone. Used once.
 */
final class TableRepair {
    /** The most that is listed in order to be added again. A multiset may count far more elements than it stores. */
    private static final int MOST_ELEMENTS = 1 << 23;

    private final SavedData before;
    private final int mostKeys;

    /** Maps come first, since one may keep its values in the order of a set inside it. */
    private final List<Object> stale;

    private final IdentityHashMap<Object, Contents> contents = new IdentityHashMap<>();

    private record Contents(List<@Nullable Object> keys, List<Map.Entry<?, ?>> entries) {
        static Contents of(Object table, int mostKeys) {
            List<Map.Entry<?, ?>> entries = new ArrayList<>();
            if (table instanceof Map<?, ?> map) {
                map.forEach((key, value) -> entries.add(new AbstractMap.SimpleImmutableEntry<>(key, value)));
            }
            return new Contents(KeyTable.of(table).keys(table, mostKeys), entries);
        }

        /** A table of primitives gives a new box each time. */
        boolean areIn(Object table) {
            Contents now = of(table, keys.size());
            IdentityHashMap<@Nullable Object, @Nullable Object> values = new IdentityHashMap<>();
            entries.forEach(entry -> values.put(entry.getKey(), entry.getValue()));
            return now.keys.size() == keys.size()
                    && now.entries.stream()
                            .allMatch(entry -> Objects.equals(
                                    values.getOrDefault(entry.getKey(), entry.getValue()), entry.getValue()));
        }
    }

    /** {@code before} has the tables, with all that is inside them. */
    TableRepair(List<Object> stale, SavedData before, int mostKeys) {
        this.mostKeys = mostKeys;
        this.before = before;
        this.stale = new ArrayList<>(stale);
        this.stale.sort(Comparator.comparing(table -> KeyTable.of(table).isSet()));
    }

    /** Whether it misses a key. A set that finds all by luck may still have stored the sum of their old hashes. */
    static boolean isStale(Object table, int mostKeys) {
        try {
            return !KeyTable.of(table).missed(table, mostKeys).isEmpty()
                    || (table instanceof Set<?> set
                            && set.size() <= mostKeys
                            && Fields.of(set.getClass()).stream()
                                    .anyMatch(field -> field.getName().equals("hashCode"))
                            && set.hashCode()
                                    != set.stream().mapToInt(Objects::hashCode).sum());
        } catch (RuntimeException | StackOverflowError e) {
            KeyFaults.requireOwn(e);
            return false;
        }
    }

    /** Returns whether any table has been changed. */
    boolean run() {
        boolean changed = false;
        try {
            stale.forEach(table -> contents.put(table, Contents.of(table, mostKeys)));
            changed = mendEach() && stale.stream().allMatch(this::isWhole);
        } catch (RuntimeException | StackOverflowError e) {
            KeyFaults.requireOwn(e);
        }
        if (!changed) {
            undo();
        }
        return changed;
    }

    private void undo() {
        before.restore((_, _) -> false);
    }

    private boolean isWhole(Object table) {
        return Objects.requireNonNull(contents.get(table)).areIn(table);
    }

    /** The innermost are filled again first, so that a wrapper, which may do more on each change, is right with no change. */
    private boolean mendEach() {
        Set<Object> hopeless = Collections.newSetFromMap(new IdentityHashMap<>());
        List<Object> innerFirst = new ArrayList<>(stale.reversed());
        innerFirst.sort(Comparator.comparing(table -> KeyTable.of(table).isSet()));
        boolean changed;
        boolean spoilt;
        do {
            changed = false;
            spoilt = false;
            for (Object table : stale) {
                changed |= isStale(table, mostKeys) && remake(table);
            }
            for (int i = 0; !spoilt && i < innerFirst.size(); i++) {
                Object table = innerFirst.get(i);
                if (!hopeless.contains(table) && mayRefill(table.getClass()) && isStale(table, mostKeys)) {
                    boolean filled = refill(table);
                    spoilt = !isWhole(table);
                    changed |= filled;
                    hopeless.addAll(spoilt ? List.of(table) : List.of());
                }
            }
            if (spoilt) {
                undo();
            }
        } while (spoilt);
        return changed;
    }

    /** Gives it the fields of the twin that its stand-in builds. */
    private boolean remake(Object table) {
        Object twin = SerialHooks.maybeRemade(table);
        if (twin == null
                || twin.getClass() != table.getClass()
                || isStale(twin, mostKeys)
                || !Objects.requireNonNull(contents.get(table)).areIn(twin)
                || !isUnchangeable(twin)) {
            return false;
        }
        // The checks have left views of that twin in its fields.
        Object unused = Objects.requireNonNull(SerialHooks.maybeRemade(table));
        Fields.of(table.getClass()).forEach(field -> new FieldSlot(field).copy(unused, table));
        return true;
    }

    /** The twin's views go on showing the twin, which is right only if neither ever changes. Such a class has no working clear. */
    private static boolean isUnchangeable(Object twin) {
        try {
            if (twin instanceof Map<?, ?> map) {
                map.clear();
            } else if (twin instanceof Collection<?> collection) {
                collection.clear();
            }
            return false;
        } catch (UnsupportedOperationException _) {
            return true;
        }
    }

    /** An inner class is a view, or shares its entries with its outer object. A class without hooks may keep more than entries. */
    private static boolean mayRefill(Class<?> type) {
        return SerialHooks.writesItself(type)
                && (type.getEnclosingClass() == null || Modifier.isStatic(type.getModifiers()));
    }

    @SuppressWarnings("unchecked")
    private boolean refill(Object table) {
        try {
            if (table instanceof Map<?, ?> map) {
                List<Map.Entry<?, ?>> entries = Objects.requireNonNull(contents.get(table)).entries;
                map.clear();
                entries.forEach(entry -> ((Map<Object, Object>) map).put(entry.getKey(), entry.getValue()));
            } else if (table instanceof Collection<?> collection && collection.size() <= MOST_ELEMENTS) {
                List<Object> elements = new ArrayList<>(collection);
                collection.clear();
                elements.forEach(((Collection<Object>) collection)::add);
            }
            return !isStale(table, mostKeys);
        } catch (RuntimeException _) {
            return false;
        }
    }
}
