package dev.weft.values.object;

import dev.weft.jdk.JdkAccess;
import dev.weft.values.codec.KeyFaults;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How to list and search the keys of a set or a map that is not the JDK's. It goes by the names of the methods, since those of
 * Vavr, Scala and HPPC have none of the JDK's interfaces.
 */
public final class KeyTable {
    /** How many tables, each inside the last, are asked for a key. */
    private static final int WRAPPERS = 2;

    /** The interface of HPPC's sets and lists of keys. Their iterators give cursors, not keys. */
    private static final String CURSORS = "ObjectContainer";

    private static final ClassValue<Optional<KeyTable>> TABLES = new ClassValue<>() {
        @Override
        protected Optional<KeyTable> computeValue(Class<?> type) {
            return Optional.ofNullable(Classes.isJdk(type) || ContentsCheck.isShared(type) ? null : analyse(type));
        }
    };

    /** Null for a set, which lists its keys itself. */
    private final @Nullable MethodHandle keySet;

    private final MethodHandle contains;
    private final @Nullable MethodHandle comparator;

    /** Null but for a map that can also be searched by its values. */
    private final @Nullable MethodHandle inverse;

    private final List<FieldSlot> references;

    private KeyTable(Class<?> type, @Nullable MethodHandle keySet, MethodHandle contains) {
        this.references = Fields.of(type).stream()
                .map(FieldSlot::new)
                .filter(FieldSlot::isReference)
                .toList();
        this.keySet = keySet;
        this.contains = contains;
        this.comparator = maybeMethod(type, "comparator");
        this.inverse = Map.class.isAssignableFrom(type) ? maybeInverse(type) : null;
    }

    public static @Nullable KeyTable maybeOf(Class<?> type) {
        return TABLES.get(type).orElse(null);
    }

    public static KeyTable of(Object table) {
        return TABLES.get(table.getClass()).orElseThrow();
    }

    private static @Nullable KeyTable analyse(Class<?> type) {
        MethodHandle contains = maybeMethod(type, "contains", Object.class);
        if (contains != null && (hasInterface(type, "Set") || hasInterface(type, "ObjectSet"))) {
            return new KeyTable(type, null, contains);
        }
        MethodHandle elementSet = maybeMethod(type, "elementSet");
        if (contains != null && elementSet != null) {
            return new KeyTable(type, elementSet, contains);
        }
        MethodHandle keySet = maybeKeySet(type);
        MethodHandle containsKey = maybeMethod(type, "containsKey", Object.class);
        containsKey = containsKey == null && hasInterface(type, "Map") ? contains : containsKey;
        return keySet == null || containsKey == null ? null : new KeyTable(type, keySet, containsKey);
    }

    /** What {@code keys} gives must be known to hold keys, or each of its elements would be taken for a lost one. */
    private static @Nullable MethodHandle maybeKeySet(Class<?> type) {
        MethodHandle keySet = maybeMethod(type, "keySet");
        MethodHandle keys = keySet != null ? null : maybeMethod(type, "keys");
        Class<?> given = keys == null ? void.class : keys.type().returnType();
        return Collection.class.isAssignableFrom(given) || hasInterface(given, CURSORS) ? keys : keySet;
    }

    private static @Nullable MethodHandle maybeInverse(Class<?> type) {
        MethodHandle inverse = maybeMethod(type, "inverse");
        return inverse != null ? inverse : maybeMethod(type, "inverseBidiMap");
    }

    private static boolean hasInterface(@Nullable Class<?> type, String name) {
        return type != null
                && ((type.isInterface() && type.getName().endsWith("." + name))
                        || hasInterface(type.getSuperclass(), name)
                        || Arrays.stream(type.getInterfaces()).anyMatch(parent -> hasInterface(parent, name)));
    }

    static @Nullable MethodHandle maybeMethod(Class<?> type, String name, Class<?>... parameters) {
        try {
            Method method = type.getMethod(name, parameters);
            return Modifier.isStatic(method.getModifiers()) ? null : JdkAccess.LOOKUP.unreflect(method);
        } catch (NoSuchMethodException | IllegalAccessException | NoClassDefFoundError _) {
            return null;
        }
    }

    public boolean isSet() {
        return keySet == null;
    }

    /** Whether it only shows another set or map, which is checked by itself. One with an array or a list has keys of its own. */
    public boolean isView(Object table) {
        boolean wraps = false;
        for (FieldSlot slot : references) {
            Object part = slot.get(table);
            if (part instanceof List || (part != null && part.getClass().isArray())) {
                return false;
            }
            wraps |= Modifier.isFinal(slot.field().getModifiers())
                    && part != null
                    && (part instanceof Map || part instanceof Set || maybeOf(part.getClass()) != null);
        }
        return wraps;
    }

    public boolean isSorted() {
        return comparator != null;
    }

    /** Whether it is sorted by code alone, with no saved data to consult. */
    public boolean hasFixedOrder(Object table) {
        Object order = maybeOrder(table);
        return comparator != null
                && (order == null
                        || Fields.of(order.getClass()).stream()
                                .allMatch(field -> Modifier.isTransient(field.getModifiers())));
    }

    /** Throws IllegalStateException if it has more than that many, as a range may. */
    public List<@Nullable Object> keys(Object table, int most) {
        Object set = keySet == null ? table : Objects.requireNonNull(call(keySet, table));
        List<@Nullable Object> keys = new ArrayList<>();
        boolean isTooLarge = set instanceof Collection<?> sized && sized.size() > most;
        for (Iterator<?> cursor = iterator(set); !isTooLarge && cursor.hasNext(); isTooLarge = keys.size() > most) {
            keys.add(cursor.next());
        }
        if (isTooLarge) {
            throw new IllegalStateException("it works its keys out");
        }
        return keys;
    }

    /** Null if the table is not sorted, or has its keys' natural order. */
    public @Nullable Object maybeOrder(Object table) {
        return comparator == null ? null : call(comparator, table);
    }

    /** Whether it is a map that can also be searched by its values. */
    public boolean hasInverse() {
        return inverse != null;
    }

    /** Its reference fields. */
    public List<FieldSlot> references() {
        return references;
    }

    private static Iterator<?> iterator(Object set) {
        if (hasInterface(set.getClass(), CURSORS)
                && call(maybeMethod(set.getClass(), "toArray"), set) instanceof Object[] keys) {
            return Arrays.asList(keys).iterator();
        }
        if (set instanceof Iterable<?> iterable) {
            return iterable.iterator();
        }
        Object cursor = Objects.requireNonNull(call(maybeMethod(set.getClass(), "iterator"), set));
        MethodHandle hasNext = maybeMethod(cursor.getClass(), "hasNext");
        MethodHandle next = maybeMethod(cursor.getClass(), "next");
        return new Iterator<@Nullable Object>() {
            @Override
            public boolean hasNext() {
                return call(hasNext, cursor) instanceof Boolean more && more;
            }

            @Override
            public @Nullable Object next() {
                return call(next, cursor);
            }
        };
    }

    /**
     * The keys that the table has, and does not find. None if it does not let itself be listed or searched, or has more keys than
     * can be stored in it.
     */
    public List<@Nullable Object> missed(Object table, int mostKeys) {
        try {
            List<@Nullable Object> keys = keys(table, mostKeys);
            keys.removeIf(key -> !isMissed(table, key));
            if (inverse != null && call(inverse, table) instanceof Map<?, ?> byValue) {
                byValue.keySet().stream()
                        .filter(value -> !byValue.containsKey(value))
                        .forEach(keys::add);
            }
            return keys;
        } catch (RuntimeException | StackOverflowError e) {
            KeyFaults.requireOwn(e);
            return List.of();
        }
    }

    /** False also for a key that cannot be asked, such as a shared object that has been deleted. */
    private boolean isMissed(Object table, @Nullable Object key) {
        try {
            return !isFound(table, key, WRAPPERS) && tiesWithItself(table, key);
        } catch (RuntimeException _) {
            return false;
        }
    }

    /** Also if a table inside it finds the key. The outer one then has a reason of its own to deny it, such as that it has expired. */
    private static boolean isFound(@Nullable Object value, @Nullable Object key, int depth) {
        if (value == null || ContentsCheck.isShared(value.getClass())) {
            return false;
        }
        KeyTable kind = maybeOf(value.getClass());
        if (kind == null) {
            return value instanceof Map<?, ?> map
                    ? map.containsKey(key)
                    : value instanceof Set<?> set && set.contains(key);
        }
        return !(call(kind.contains, value, key) instanceof Boolean found)
                || found
                || (depth > 0
                        && kind.references.stream().anyMatch(slot -> isFoundInside(slot.get(value), key, depth - 1)));
    }

    private static boolean isFoundInside(@Nullable Object part, @Nullable Object key, int depth) {
        try {
            return isFound(part, key, depth);
        } catch (RuntimeException _) {
            return false; // it is for keys of another type
        }
    }

    /** An order that never answers 0, so as to keep ties, finds no key under any code. */
    @SuppressWarnings({"unchecked", "SelfComparison"})
    private boolean tiesWithItself(Object table, @Nullable Object key) {
        if (comparator != null && call(comparator, table) instanceof Comparator<?> order) {
            return ((Comparator<@Nullable Object>) order).compare(key, key) == 0;
        }
        return comparator == null
                || !(key instanceof Comparable<?> natural)
                || ((Comparable<Object>) natural).compareTo(key) == 0;
    }

    static @Nullable Object call(@Nullable MethodHandle method, Object target) {
        try {
            return Objects.requireNonNull(method).invoke(target);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    private static @Nullable Object call(MethodHandle method, Object target, @Nullable Object key) {
        try {
            return method.invoke(target, key);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }
}
