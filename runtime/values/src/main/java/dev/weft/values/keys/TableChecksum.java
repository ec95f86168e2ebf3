package dev.weft.values.keys;

import dev.weft.RefusedError;
import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.bytecode.Fingerprints;
import dev.weft.values.object.KeyTable;
import dev.weft.values.object.Reachable;
import dev.weft.values.object.SerialHooks;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.RawMemory;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A checksum of all that decides where a library's set or map has its keys: their hash codes, or how each compares with the one
 * before, and the table's own code. While it is the same, a key that the table misses has expired or was changed in place, and no
 * edit is the cause. Part of the stored format.
 */
public final class TableChecksum {
    private static final int MOST_KEYS = 1 << 22;

    /** A set of more keys than this may be a range that works them out. */
    private static final int SURELY_STORED = 1 << 10;

    /**
     * @param code a hash of the class's methods
     * @param strategies the fields that may hold a function which hashes or compares in the keys' place
     * @param listsPlainly whether it is a library's collection, which changes at most its own fields when it is listed
     */
    private record Plan(int code, List<FieldSlot> strategies, boolean listsPlainly, List<FieldSlot> fields) {}

    private static final ClassValue<Plan> PLANS = new ClassValue<>() {
        @Override
        protected Plan computeValue(Class<?> type) {
            int code = ClassFiles.chain(type).stream()
                    .flatMapToLong(model -> model.methods().stream()
                            .mapToLong(method -> Fingerprints.of(ClassFiles.code(method), model)))
                    .mapToInt(Long::hashCode)
                    .sum();
            return new Plan(
                    code,
                    Objects.requireNonNull(KeyTable.maybeOf(type)).references().stream()
                            .filter(slot -> isFunction(slot.field().getType()))
                            .toList(),
                    SerialHooks.writesItself(type),
                    Fields.of(type).stream().map(FieldSlot::new).toList());
        }
    };

    private TableChecksum() {}

    /**
     * For a table that is in use. Listing one may leave a view in its fields, or sweep out keys, so a copy is listed instead.
     *
     * @param copier gives a deep copy, or null
     */
    public static @Nullable Integer maybeOfLive(Object table, Function<Object, @Nullable Object> copier) {
        if (KeyTable.of(table).isView(table)) {
            return null;
        }
        Plan plan = PLANS.get(table.getClass());
        if (!plan.listsPlainly
                || plan.fields.stream().anyMatch(slot -> slot.isReference() && isDelegate(slot.get(table), table))) {
            Object copy = copier.apply(table);
            return copy == null || copy == table ? null : maybeOf(copy); // a constant is read as itself
        }
        Object twin = RawMemory.blank(table.getClass());
        plan.fields.forEach(slot -> slot.copy(table, twin));
        return maybeOf(twin);
    }

    /** Whether a part of the table is another collection, and no view of the table itself. */
    private static boolean isDelegate(@Nullable Object part, Object table) {
        if (part == null) {
            return false;
        }
        return (part instanceof Map || part instanceof Collection || KeyTable.maybeOf(part.getClass()) != null)
                && Fields.of(part.getClass()).stream()
                        .noneMatch(field -> field.getType().isInstance(table) && Fields.read(field, part) == table);
    }

    /** Null for a view, and for a table whose keys cannot be listed or asked, or do not decide their own places. */
    public static @Nullable Integer maybeOf(Object table) {
        KeyTable kind = KeyTable.of(table);
        try {
            if (kind.isView(table) || !storesItsKeys(table)) {
                return null;
            }
            Plan plan = PLANS.get(table.getClass());
            Object order = kind.maybeOrder(table);
            for (FieldSlot slot : plan.strategies) {
                Object function = slot.get(table);
                if (function != null && !(kind.isSorted() && function instanceof Comparator)) {
                    return null;
                }
            }
            List<@Nullable Object> values = new ArrayList<>();
            List<@Nullable Object> keys = list(table, kind, values);
            int sum = kind.isSorted() ? ofOrder(plan.code, keys, order) : ofHashes(plan.code, keys);
            if (!kind.isSorted()) {
                sum = ofNaturalOrder(sum, keys); // a table that sorts need not show a comparator
            }
            return ofNaturalOrder(ofHashes(sum, values), values);
        } catch (RuntimeException | StackOverflowError | RefusedError _) {
            return null;
        }
    }

    /** Gives the keys, and adds a bimap's values. Most maps make no view for {@code forEach}, and so save none. */
    private static List<@Nullable Object> list(Object table, KeyTable kind, List<@Nullable Object> values) {
        if (!(table instanceof Map<?, ?> map) || map.size() > MOST_KEYS) {
            return kind.keys(table, MOST_KEYS);
        }
        List<@Nullable Object> keys = new ArrayList<>(map.size());
        map.forEach((key, value) -> {
            keys.add(key);
            if (kind.hasInverse()) {
                values.add(value);
            }
        });
        return keys;
    }

    /** A table may place an enum constant by its ordinal. */
    @SuppressWarnings("EnumOrdinal")
    private static int ofHashes(int start, List<@Nullable Object> keys) {
        int sum = start;
        for (Object key : keys) {
            sum = mix(sum, Objects.hashCode(key) + (key instanceof Enum<?> constant ? constant.ordinal() : 0));
        }
        return sum;
    }

    /** No edit changes the order of one of the JDK's classes. */
    private static int ofNaturalOrder(int start, List<@Nullable Object> keys) {
        Object first = keys.isEmpty() ? null : keys.getFirst();
        return first instanceof Comparable
                        && !Classes.isJdk(first.getClass())
                        && keys.stream().allMatch(first.getClass()::isInstance)
                ? ofOrder(start, keys, null)
                : start;
    }

    @SuppressWarnings("unchecked")
    private static int ofOrder(int start, List<@Nullable Object> keys, @Nullable Object given) {
        Comparator<@Nullable Object> order =
                (Comparator<@Nullable Object>) (given != null ? given : Comparator.naturalOrder());
        int sum = start;
        for (int i = 1; i < keys.size(); i++) {
            sum = mix(sum, Integer.signum(order.compare(keys.get(i - 1), keys.get(i))));
        }
        return sum;
    }

    private static int mix(int sum, int next) {
        return Integer.rotateLeft((sum ^ next) * 0x9E3779B9, 15);
    }

    /** An interface with one method to implement, or with one that makes a number of an object. */
    private static boolean isFunction(Class<?> type) {
        if (!type.isInterface() || Iterable.class.isAssignableFrom(type) || KeyTable.maybeOf(type) != null) {
            return false;
        }
        List<Method> open = Arrays.stream(type.getMethods())
                .filter(method -> Modifier.isAbstract(method.getModifiers()))
                .toList();
        return open.stream()
                .anyMatch(method -> method.getParameterCount() > 0
                        && !method.getParameterTypes()[0].isPrimitive()
                        && (open.size() == 1
                                || method.getReturnType() == int.class
                                || method.getReturnType() == long.class));
    }

    /** Whether it has a place for each of its keys, so that listing them costs no more than writing it does. */
    private static boolean storesItsKeys(Object table) {
        long[] unplaced = {table instanceof Collection<?> set ? set.size() - SURELY_STORED : 0};
        if (unplaced[0] > 0) {
            Reachable.walk(table, part -> {
                unplaced[0] -= part.getClass().isArray() ? Array.getLength(part) : 1;
                return unplaced[0] > 0;
            });
        }
        return unplaced[0] <= 0;
    }
}
