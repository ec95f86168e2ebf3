package dev.weft.values.object;

import dev.weft.ThreadFailedError;
import dev.weft.values.bytecode.CodeHashes;
import dev.weft.values.bytecode.KeyCalls;
import dev.weft.values.bytecode.KeyFields;
import dev.weft.values.bytecode.QuietAnswers;
import dev.weft.values.format.ValueException;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.naming.FormerNames;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.JdkValues;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Delayed;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The arrays and lists of a class that hashes or compares, and has no set's or map's methods: a home-made hash table, a sorted array or
 * a heap. It cannot be asked for its keys, nor mended. So a save records sums of their hashes and of their order, and a load under
 * other code is refused if one differs. Part of the stored format.
 */
public final class KeyArrays {
    /** How deep in a field a key is looked for, and how deep one may be. */
    private static final int DEPTH = 5;

    private static final ClassValue<Optional<KeyArrays>> HOLDERS = new ClassValue<>() {
        @Override
        protected Optional<KeyArrays> computeValue(Class<?> type) {
            return Optional.ofNullable(Classes.isJdk(type) || type.isHidden() ? null : analyse(type));
        }
    };

    /**
     * @param name the hash of its first name
     * @param isPlain whether its objects are all in their saved fields, and are neither changed nor locked by being hashed or compared
     */
    private record Kind(int name, boolean isOwn, boolean hashes, boolean isPlain, List<FieldSlot> references) {}

    private static final ClassValue<Kind> KINDS = new ClassValue<>() {
        @Override
        protected Kind computeValue(Class<?> type) {
            boolean isOwn = !Classes.isJdk(type) && !type.isArray() && !ContentsCheck.isShared(type);
            if (!isOwn && !(Classes.isJdk(type) && Comparator.class.isAssignableFrom(type))) {
                return new Kind(0, false, false, false, List.of());
            }
            // A library's one instance of an order may cache others in transient fields.
            boolean isSoleOrder = isOwn
                    && Comparator.class.isAssignableFrom(type)
                    && SerialHooks.of(type).resolves();
            return new Kind(
                    FormerNames.first(type.getClassLoader(), type.getName()).hashCode(),
                    isOwn && !type.isHidden(),
                    !type.isEnum() && Classes.overrides(type, "hashCode"),
                    QuietAnswers.areGivenBy(type)
                            && !Delayed.class.isAssignableFrom(type)
                            && (isSoleOrder
                                    || Fields.of(type).stream()
                                            .noneMatch(field -> Modifier.isTransient(field.getModifiers()))),
                    type.isEnum() ? List.of() : saved(type).toList());
        }
    };

    /** An object beneath a field, with a hash of the names of the fields that lead to it, and the last of those. */
    private record Place(Object value, int path, String field, int depth, boolean isSpread) {}

    /** The keys of one class on one path. Only those in an array, or in a list of lists or with gaps, are spread by a hash. */
    private record Group(FieldSlot field, boolean mayBeHashed, boolean mayBeSorted, List<Object> keys) {}

    private record Sum(int value, Group group, String verb) {}

    private final KeyCalls calls;
    private final KeyFields.Found keyFields;
    private final List<FieldSlot> rows;
    private final boolean isHeap;

    private KeyArrays(KeyCalls calls, KeyFields.Found keyFields, List<FieldSlot> rows, boolean isHeap) {
        this.calls = calls;
        this.keyFields = keyFields;
        this.rows = rows;
        this.isHeap = isHeap;
    }

    static @Nullable KeyArrays maybeOf(Class<?> type) {
        return HOLDERS.get(type).orElse(null);
    }

    public static KeyArrays of(Object holder) {
        return HOLDERS.get(holder.getClass()).orElseThrow();
    }

    private static @Nullable KeyArrays analyse(Class<?> type) {
        List<FieldSlot> rows = saved(type)
                .filter(slot -> Classes.isAny(slot.field().getType(), Object[].class, List.class)
                        && mayHoldKeys(slot.field().getGenericType()))
                .toList();
        if (rows.isEmpty() || KeyTable.maybeOf(type) != null) {
            return null;
        }
        boolean isHeap = Queue.class.isAssignableFrom(type) && KeyTable.maybeMethod(type, "comparator") != null;
        KeyCalls calls = KeyCalls.of(type);
        return isHeap || calls.mayReachApplication() ? new KeyArrays(calls, KeyFields.of(type), rows, isHeap) : null;
    }

    private static Stream<FieldSlot> saved(Class<?> type) {
        return Fields.of(type).stream()
                .filter(field -> !field.getType().isPrimitive()
                        && (!Modifier.isTransient(field.getModifiers()) || TransientFields.areSaved(type)))
                .sorted(Comparator.comparing(field -> field.getName()))
                .map(FieldSlot::new);
    }

    private static boolean mayHoldKeys(Type type) {
        return switch (type) {
            case Class<?> plain when plain.isArray() -> mayHoldKeys(plain.componentType());
            case Class<?> plain ->
                !plain.isPrimitive() && !JdkValues.contains(plain.getName()) && !ContentsCheck.isShared(plain);
            case GenericArrayType array -> mayHoldKeys(array.getGenericComponentType());
            case ParameterizedType list
            when List.class.isAssignableFrom((Class<?>) list.getRawType()) ->
                Stream.of(list.getActualTypeArguments()).anyMatch(KeyArrays::mayHoldKeys);
            default -> true;
        };
    }

    /** What follows the holder's fields in its head: the application's hash, and each sum after its name. Empty without sums. */
    public byte[] record(Object holder) {
        Map<Integer, Sum> sums = sums(holder, true);
        Out out = new Out();
        if (!sums.isEmpty()) {
            out.i32(code(holder, sums));
            sums.forEach((name, sum) -> out.i32(name).i32(sum.value));
        }
        return out.toBytes();
    }

    /** Null unless an edit has changed one of the recorded sums. Code that no longer hashes or compares those keys has none. */
    public @Nullable ValueException maybeRefusal(Object holder, In recorded) {
        int then = recorded.i32();
        if (then != 0 && then == CodeHashes.ofLoader(holder.getClass())) {
            return null;
        }
        Map<Integer, Sum> sums = sums(holder, false);
        while ((then == 0 || then != code(holder, sums)) && recorded.remaining() >= 2 * Integer.BYTES) {
            Sum now = sums.get(recorded.i32());
            int saved = recorded.i32();
            if (now != null && now.value != saved) {
                return new ValueException(
                        "a " + now.group.keys.getFirst().getClass().getName() + " in "
                                + Fields.name(now.group.field.field()) + " " + now.verb
                                + " otherwise than when it was saved, so it may be in the wrong place. Put the class back as it"
                                + " was, and first move those objects to one of the JDK's sets, maps or queues");
            }
        }
        return null;
    }

    /** A library's loader may have no hash, while that of its keys has. */
    private static int code(Object holder, Map<Integer, Sum> sums) {
        return Stream.concat(Stream.of(holder), sums.values().stream().map(sum -> sum.group.keys.getFirst()))
                .mapToInt(one -> CodeHashes.ofLoader(one.getClass()))
                .filter(hash -> hash != 0)
                .findFirst()
                .orElse(0);
    }

    /** A save asks only keys that would answer alike in another process. A load asks all, since the edit may have changed that. */
    private Map<Integer, Sum> sums(Object holder, boolean isSave) {
        Map<Integer, Sum> sums = new LinkedHashMap<>();
        groups(holder).forEach((name, group) -> {
            Object first = group.keys.getFirst();
            Predicate<Boolean> mayAsk =
                    byHash -> !isSave || group.keys.stream().allMatch(key -> isPlain(key, DEPTH, byHash));
            if (group.mayBeHashed && calls.mayHash(first) && (!isSave || kindOf(first).hashes) && mayAsk.test(true)) {
                Optional.ofNullable(maybeAnswer(group.keys::hashCode))
                        .ifPresent(sum -> sums.put(name, new Sum(sum, group, "hashes")));
            }
            orders(holder, first).forEach((source, order) -> {
                if (group.mayBeSorted && (!isSave || isPlain(order, DEPTH, false)) && mayAsk.test(false)) {
                    Optional.ofNullable(maybeAnswer(() -> maybeOfOrder(group.keys, order, isSave)))
                            .ifPresent(sum -> sums.put(31 * name + source.hashCode(), new Sum(sum, group, "sorts")));
                }
            });
        });
        return sums;
    }

    /** Null if it throws. Then these are no keys, or the holder's own use of them fails loudly. */
    static @Nullable Integer maybeAnswer(Supplier<@Nullable Integer> question) {
        try {
            return question.get();
        } catch (OutOfMemoryError | ThreadFailedError e) {
            throw e;
        } catch (Throwable _) {
            return null;
        }
    }

    private Map<String, Comparator<?>> orders(Object holder, Object key) {
        Map<String, Comparator<?>> orders = new LinkedHashMap<>();
        if (isHeap
                && KeyTable.call(KeyTable.maybeMethod(holder.getClass(), "comparator"), holder)
                        instanceof Comparator<?> order) {
            orders.put("<", order);
        } else if (key instanceof Comparable && (isHeap || calls.mayCompare(key))) {
            orders.put("<", Comparator.naturalOrder());
        }
        if (calls.usesComparator()) {
            saved(holder.getClass()).forEach(slot -> {
                if (slot.get(holder) instanceof Comparator<?> order) {
                    orders.put(slot.field().getName(), order);
                }
            });
        }
        return orders;
    }

    /** At a save, null unless the first key is the least or the greatest, as in a sorted array or a heap. */
    @SuppressWarnings("unchecked")
    private static @Nullable Integer maybeOfOrder(List<Object> keys, Comparator<?> given, boolean isSave) {
        Comparator<Object> order = (Comparator<Object>) given;
        int sum = 0;
        int direction = 0;
        for (int i = 1; i < keys.size(); i++) {
            int fromFirst = Integer.signum(order.compare(keys.getFirst(), keys.get(i)));
            if (isSave && fromFirst * direction < 0) {
                return null;
            }
            direction = fromFirst == 0 ? direction : fromFirst;
            sum = 31 * sum + Integer.signum(order.compare(keys.get(i - 1), keys.get(i)));
            sum = 31 * sum + Integer.signum(order.compare(keys.get((i - 1) / 2), keys.get(i)));
        }
        return keys.size() < 2 ? null : sum;
    }

    private Map<Integer, Group> groups(Object holder) {
        Map<Integer, Group> groups = new LinkedHashMap<>();
        for (FieldSlot row : rows) {
            Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
            ArrayDeque<Place> due = new ArrayDeque<>();
            String name = row.field().getName();
            addElements(row.get(holder), name.hashCode(), name, 0, seen, due);
            for (Place place; (place = due.poll()) != null; ) {
                Kind kind = kindOf(place.value);
                if (kind.isOwn) {
                    boolean mayBeHashed = place.isSpread && keyFields.mayBeKeys(name, place.field);
                    boolean mayBeSorted = isHeap || keyFields.ordered().contains(place.field);
                    groups.computeIfAbsent(
                                    31 * place.path + kind.name,
                                    _ -> new Group(row, mayBeHashed, mayBeSorted, new ArrayList<>()))
                            .keys
                            .add(place.value);
                }
                if (!kind.isOwn) {
                    addElements(place.value, place.path, place.field, place.depth, seen, due);
                } else if (!kind.references.isEmpty()
                        && maybeOf(place.value.getClass()) == null
                        && seen.add(place.value)) {
                    addFields(place, kind, due);
                }
            }
        }
        return groups;
    }

    private static void addElements(
            @Nullable Object row, int path, String field, int depth, Set<Object> seen, Queue<Place> due) {
        boolean isList = row != null && (row.getClass() == ArrayList.class || row.getClass() == LinkedList.class);
        if (row == null || !(isList || row instanceof Object[]) || depth >= DEPTH || !seen.add(row)) {
            return;
        }
        @Nullable Object[] elements = isList ? ((List<?>) row).toArray() : (Object[]) row;
        boolean isSpread = !isList || depth > 0 || Arrays.asList(elements).contains(null);
        for (Object element : elements) {
            if (element != null) {
                due.add(new Place(element, path, field, depth + 1, isSpread));
            }
        }
    }

    /** An element may be an entry, with its key in a field. The entries that it is chained to count as elements too. */
    private static void addFields(Place entry, Kind kind, Queue<Place> due) {
        for (FieldSlot slot : entry.depth < DEPTH ? kind.references : List.<FieldSlot>of()) {
            Object part = slot.get(entry.value);
            if (part != null && part.getClass() == entry.value.getClass()) {
                due.add(new Place(part, entry.path, entry.field, entry.depth, entry.isSpread));
            } else if (part != null) {
                String name = slot.field().getName();
                due.add(new Place(part, 31 * entry.path + name.hashCode(), name, DEPTH, entry.isSpread));
            }
        }
    }

    private static Kind kindOf(Object value) {
        return KINDS.get(value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass());
    }

    /** Whether it is saved data all through. A part without a hash of its own may be a constant, which hashes by its process. */
    private static boolean isPlain(@Nullable Object value, int depth, boolean byHash) {
        if (value == null
                || value instanceof Enum
                || JdkValues.contains(value.getClass().getName())) {
            return value == null || !byHash || !IdentityHashes.differsByProcess(value);
        }
        Kind kind = kindOf(value);
        return depth > 0
                && kind.isPlain
                && (kind.hashes || !byHash)
                && kind.references.stream().allMatch(slot -> isPlain(slot.get(value), depth - 1, byHash));
    }
}
