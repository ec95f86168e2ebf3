package dev.weft.values.identity;

import dev.weft.Shared;
import dev.weft.values.bytecode.HashUse;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the process's own instance holds all that a copy does, and so may take its place. By itself {@code equals} would
 * miss a write to the order of a set, or to a field that it ignores. Used once.
 */
public final class SameData {
    private static final ClassValue<List<FieldSlot>> DATA = new ClassValue<>() {
        @Override
        protected List<FieldSlot> computeValue(Class<?> type) {
            return Fields.of(type).stream()
                    .filter(field -> !Classes.isJdk(field.getDeclaringClass()) && !isCache(type, field))
                    .map(FieldSlot::new)
                    .toList();
        }
    };

    private record Pair(Object copy, Object own) {}

    private final ArrayDeque<Pair> due = new ArrayDeque<>();
    private final IdentityHashMap<Object, IdentityHashMap<Object, Boolean>> seen = new IdentityHashMap<>();

    private SameData() {}

    /** False also if they cannot be compared. */
    public static boolean in(Object copy, Object own) {
        SameData comparison = new SameData();
        try {
            boolean same = comparison.offer(copy, own);
            for (Pair pair; same && (pair = comparison.due.poll()) != null; ) {
                same = comparison.offerParts(pair.copy, pair.own);
            }
            return same;
        } catch (RuntimeException _) {
            return false;
        }
    }

    /** Whether the class says that this field can be worked out again. */
    public static boolean isCache(Class<?> type, Field field) {
        return Modifier.isTransient(field.getModifiers())
                || field.getName().equals(HashUse.of(type).cache());
    }

    private boolean offer(@Nullable Object copy, @Nullable Object own) {
        if (copy == own || copy == null || own == null || copy.getClass() != own.getClass() || copy instanceof Enum) {
            return copy == own;
        }
        if (seen.computeIfAbsent(copy, _ -> new IdentityHashMap<>(1)).put(own, true) == null) {
            due.add(new Pair(copy, own));
        }
        return true;
    }

    private boolean offerParts(Object copy, Object own) {
        Class<?> type = copy.getClass();
        if (type.isAnnotationPresent(Shared.class)) {
            return !HashUse.declaresHashCode(type) && copy.equals(own); // its own equals would be a call
        }
        return DATA.get(type).stream().allMatch(slot -> offer(slot.get(copy), slot.get(own)))
                && switch (copy) {
                    case Object[] all -> offerAll(all, (Object[]) own);
                    case Collection<?> all -> offerAll(all.toArray(), ((Collection<?>) own).toArray());
                    case Map<?, ?> map ->
                        offerAll(
                                        map.keySet().toArray(),
                                        ((Map<?, ?>) own).keySet().toArray())
                                && offerAll(
                                        map.values().toArray(),
                                        ((Map<?, ?>) own).values().toArray());
                    case Optional<?> optional -> offer(optional.orElse(null), ((Optional<?>) own).orElse(null));
                    default -> !Classes.isJdk(type) || Objects.deepEquals(copy, own);
                };
    }

    private boolean offerAll(@Nullable Object[] copies, @Nullable Object[] owns) {
        boolean same = copies.length == owns.length;
        for (int i = 0; same && i < copies.length; i++) {
            same = offer(copies[i], owns[i]);
        }
        return same;
    }
}
