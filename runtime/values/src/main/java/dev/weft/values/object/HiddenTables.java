package dev.weft.values.object;

import dev.weft.values.bytecode.KeyCalls;
import dev.weft.values.codec.KeyUse;
import dev.weft.values.reflect.Classes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares one state as two versions of an application load it. A <em>hidden table</em> is an object whose methods hash or compare
 * other objects, and that has no set's or map's methods. A load cannot ask it for its keys, so it would miss those that an edit
 * has made hash or sort otherwise. Anything beneath it may be a key.
 */
public final class HiddenTables {
    /** Each object of the running version's load, with the same one of the new version's. */
    private final IdentityHashMap<Object, Object> edited = new IdentityHashMap<>();

    /** For each class of table, the objects that have been looked at. A tree's nodes may all be tables. */
    private final Map<Class<?>, Set<Object>> seen = new HashMap<>();

    private final Predicate<Object> isShared;

    private HiddenTables(Predicate<Object> isShared) {
        this.isShared = isShared;
    }

    public static boolean isOne(@Nullable Object value) {
        return value != null && KeyCalls.of(value.getClass()).any() && KeyTable.maybeOf(value.getClass()) == null;
    }

    /**
     * Says which key would be lost, or gives null. Each list has the objects of one load, by their numbers in the state.
     *
     * @param isShared tells the shared objects, which are neither entered nor asked
     */
    public static @Nullable String maybeLostKey(List<Object> before, List<Object> after, Predicate<Object> isShared) {
        HiddenTables tables = new HiddenTables(isShared);
        for (int i = 0; i < before.size(); i++) {
            tables.edited.put(before.get(i), after.get(i));
        }
        for (int i = 0; i < before.size(); i++) {
            Object table = after.get(i);
            String lost = isOne(table) ? tables.maybeLostKey(before.get(i), table.getClass()) : null;
            if (lost != null) {
                return lost;
            }
        }
        return null;
    }

    private @Nullable String maybeLostKey(Object table, Class<?> type) {
        KeyCalls calls = KeyCalls.of(type);
        List<Object> keys = beneath(table);
        List<Object> comparators =
                keys.stream().filter(Comparator.class::isInstance).toList();
        Map<Class<?>, Object> lastOfClass = new HashMap<>();
        for (Object key : keys) {
            Object last = lastOfClass.put(key instanceof Enum<?> one ? one.getDeclaringClass() : key.getClass(), key);
            boolean hashes = calls.mayHash(edited(key)) && hashesOtherwise(key);
            if (hashes || (last != null && sortsOtherwise(calls, comparators, last, key))) {
                return "a " + key.getClass().getName() + " in a " + type.getName() + (hashes ? " hashes" : " sorts")
                        + " otherwise under the new code. That class " + (hashes ? "hashes" : "compares")
                        + " such objects, and lacks the methods of a set or a map, so a load cannot check that it finds"
                        + " them. First release a version that moves them to one of the JDK's collections outside that class";
            }
        }
        return null;
    }

    private List<Object> beneath(Object table) {
        Set<Object> met =
                seen.computeIfAbsent(table.getClass(), _ -> Collections.newSetFromMap(new IdentityHashMap<>()));
        List<Object> found = new ArrayList<>();
        Reachable.walk(table, value -> {
            boolean enters = (value == table || !isShared.test(value)) && met.add(value);
            if (enters && value != table && edited.get(value) != null) {
                found.add(value);
            }
            return enters;
        });
        return found;
    }

    private boolean hashesOtherwise(Object key) {
        Class<?> type = key.getClass();
        // The hash of one of the JDK's changes only with that of a part, which is looked at by itself.
        if (Classes.isJdk(type) || key instanceof Enum || type.isArray()) {
            return false;
        }
        boolean had = Classes.overrides(type, "hashCode");
        boolean has = Classes.overrides(edited(key).getClass(), "hashCode");
        return had != has || (has && differ(key::hashCode, edited(key)::hashCode) && !mayHashByLoad(key));
    }

    /** Such a hash may differ between any two loads, so the object cannot be a key that its table has ever found. */
    private boolean mayHashByLoad(Object key) {
        boolean[] found = {false};
        Reachable.walk(key, value -> {
            Class<?> type = value.getClass();
            found[0] |= value instanceof Enum
                    || value instanceof Class
                    || isShared.test(value)
                    || (key instanceof Record && !Classes.overrides(type, "hashCode") && edited.containsKey(value));
            return !found[0];
        });
        return found[0];
    }

    @SuppressWarnings("unchecked")
    private boolean sortsOtherwise(KeyCalls calls, List<Object> comparators, Object one, Object other) {
        if (calls.mayCompare(edited(one))
                && differ(
                        () -> Integer.signum(((Comparable<Object>) one).compareTo(other)),
                        () -> Integer.signum(((Comparable<Object>) edited(one)).compareTo(edited(other))))) {
            return true;
        }
        return calls.usesComparator()
                && comparators.stream()
                        .anyMatch(order -> differ(
                                () -> Integer.signum(((Comparator<Object>) order).compare(one, other)),
                                () -> Integer.signum(
                                        ((Comparator<Object>) edited(order)).compare(edited(one), edited(other)))));
    }

    /** What the running code cannot answer says that the object is no key. */
    private static boolean differ(IntSupplier before, IntSupplier after) {
        Integer answer = maybeAnswer(before);
        return answer != null && !answer.equals(maybeAnswer(after));
    }

    private static @Nullable Integer maybeAnswer(IntSupplier question) {
        return KeyArrays.maybeAnswer(() -> KeyUse.PROBE.during(question::getAsInt));
    }

    private Object edited(Object value) {
        return Objects.requireNonNull(edited.get(value));
    }
}
