package dev.weft.values.keys;

import dev.weft.RefusedError;
import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.bytecode.Fingerprints;
import dev.weft.values.bytecode.TimedLookups;
import dev.weft.values.object.KeyTable;
import dev.weft.values.object.Reachable;
import dev.weft.values.object.SerialHooks;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.RawMemory;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a library's or an application's set or map records of its keys. Part of the stored format.
 *
 * <p>The <em>checksum</em> covers their hash codes, or how each compares with the one before, and the table's own code. A table may
 * place its keys by any other code too, so its <em>misses</em> are recorded: a hash of the keys that it has and does not find,
 * such as those that were changed in place. While both are the same, no edit has lost a key.
 */
public final class TableChecksum {
    private static final int MOST_KEYS = 1 << 22;

    /** A set of more keys than this may be a range that works them out. */
    private static final int SURELY_STORED = 1 << 10;

    /** A table may search by going through all its keys, so a save does not look up those of a larger one. */
    private static final int MOST_LOOKED_UP = 1 << 10;

    /**
     * @param code a hash of the class's methods, and of its {@link TimedLookups}
     * @param listsPlainly whether it is a library's collection, which changes at most its own fields when it is listed
     */
    private record Plan(int code, boolean isTimed, boolean listsPlainly, List<FieldSlot> fields) {}

    /**
     * What a table's head records of its keys.
     *
     * @param misses zero for none, and if the save has not looked
     */
    public record Sums(int checksum, int misses) {
        public void write(Out head) {
            head.i32(checksum);
            if (misses != 0) {
                head.i32(misses);
            }
        }

        /** Takes what follows the table's fields in its head. */
        static @Nullable Sums maybeRead(In rest) {
            return rest.remaining() == 0 ? null : new Sums(rest.i32(), rest.remaining() == 0 ? 0 : rest.i32());
        }
    }

    private static final ClassValue<Plan> PLANS = new ClassValue<>() {
        @Override
        protected Plan computeValue(Class<?> type) {
            int code = ClassFiles.chain(type).stream()
                    .flatMapToLong(model -> model.methods().stream()
                            .mapToLong(method -> Fingerprints.of(ClassFiles.code(method), model)))
                    .mapToInt(Long::hashCode)
                    .sum();
            OptionalInt timed = SerialHooks.writesItself(type) ? OptionalInt.empty() : TimedLookups.hashOf(type);
            return new Plan(
                    code + timed.orElse(0),
                    timed.isPresent(),
                    SerialHooks.writesItself(type),
                    Fields.of(type).stream().map(FieldSlot::new).toList());
        }
    };

    private TableChecksum() {}

    /**
     * For a table that is in use. Listing one may leave a view in its fields, or sweep out keys, so a copy is listed instead.
     * A lookup may move the keys, so it needs a deep copy. A library's table is spared that unless its keys can change.
     *
     * @param copier gives a deep copy, or null
     */
    public static @Nullable Sums maybeOfLive(
            Object table, Function<Object, @Nullable Object> copier, Predicate<@Nullable Object> mayChange) {
        if (KeyTable.of(table).isView(table)) {
            return null;
        }
        Plan plan = PLANS.get(table.getClass());
        boolean isDeep = !plan.listsPlainly
                || plan.fields.stream().anyMatch(slot -> slot.isReference() && isDelegate(slot.get(table), table));
        Object copy = isDeep ? copier.apply(table) : twinOf(table, plan);
        List<@Nullable Object> keys = new ArrayList<>();
        Integer checksum = copy == null || copy == table ? null : maybeOf(copy, keys); // a constant is read as itself
        if (checksum == null) {
            return null;
        }
        if (plan.isTimed
                || keys.size() > MOST_LOOKED_UP
                || !(isDeep || keys.stream().anyMatch(mayChange))) {
            return new Sums(checksum, 0);
        }
        Object searched = isDeep ? copy : copier.apply(table);
        return new Sums(checksum, searched == null || searched == table ? 0 : missesOf(searched));
    }

    private static Object twinOf(Object table, Plan plan) {
        Object twin = RawMemory.blank(table.getClass());
        plan.fields.forEach(slot -> slot.copy(table, twin));
        return twin;
    }

    /** Whether its keys may expire, and its checksum covers all the code by which it finds them. */
    static boolean isTimed(Object table) {
        return PLANS.get(table.getClass()).isTimed;
    }

    /** Zero if it finds all its keys. */
    static int missesOf(Object table) {
        List<@Nullable Object> missed = List.of();
        try {
            missed = KeyTable.of(table).missed(table, MOST_KEYS);
            return missed.isEmpty() ? 0 : ofHashes(missed.size(), missed) | 1;
        } catch (RuntimeException | StackOverflowError | RefusedError _) {
            return missed.size(); // the keys of a sorted table need no hash
        }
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

    /** Null for a view, and for a table whose keys cannot be listed or asked. */
    static @Nullable Integer maybeOf(Object table) {
        return maybeOf(table, new ArrayList<>());
    }

    /** Adds the keys, and a bimap's values, to {@code listed}. */
    private static @Nullable Integer maybeOf(Object table, List<@Nullable Object> listed) {
        KeyTable kind = KeyTable.of(table);
        try {
            if (kind.isView(table) || !storesItsKeys(table)) {
                return null;
            }
            Plan plan = PLANS.get(table.getClass());
            Object order = kind.maybeOrder(table);
            List<@Nullable Object> values = new ArrayList<>();
            List<@Nullable Object> keys = list(table, kind, values);
            listed.addAll(keys);
            listed.addAll(values);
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
