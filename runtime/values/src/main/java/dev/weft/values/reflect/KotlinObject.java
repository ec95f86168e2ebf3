package dev.weft.values.reflect;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A Kotlin {@code object} that inherits final fields. What they hold may be changeable, as even the result of {@code setOf} is,
 * so its name alone could lose a write. It is written in full, and read as the instance where that holds the same.
 */
public record KotlinObject(Field instance, Collection<FieldSlot> slots) {
    /** Ends the comparison of a cycle. */
    private static final int MOST_LEVELS = 16;

    /** Null for any other class, and for one that holds no objects, which is a sentinel. */
    public static @Nullable KotlinObject maybeOf(Class<?> type, Collection<FieldSlot> slots) {
        if (slots.stream().noneMatch(FieldSlot::isReference)
                || !slots.stream()
                        .allMatch(slot -> Modifier.isFinal(slot.field().getModifiers()))) {
            return null;
        }
        return Stream.of(type.getDeclaredFields())
                .filter(field -> field.getName().equals("INSTANCE")
                        && field.getType() == type
                        && Modifier.isStatic(field.getModifiers())
                        && isKotlins(type))
                .findAny()
                .map(field -> new KotlinObject(field, slots))
                .orElse(null);
    }

    /** A companion may declare such a field too, for a class that has other instances. */
    private static boolean isKotlins(Class<?> type) {
        return Stream.of(type.getDeclaredAnnotations())
                        .anyMatch(mark -> mark.annotationType().getName().equals("kotlin.Metadata"))
                && Stream.of(type.getDeclaredConstructors())
                        .allMatch(made -> Modifier.isPrivate(made.getModifiers()) && made.getParameterCount() == 0);
    }

    /** The instance, or null if the copy holds something else or cannot be compared. */
    public @Nullable Object maybeSameAs(Object copy) {
        Object own = Fields.read(instance, null);
        try {
            return own != null && slots.stream().allMatch(slot -> areAlike(slot.get(own), slot.get(copy), MOST_LEVELS))
                    ? own
                    : null;
        } catch (RuntimeException _) {
            return null;
        }
    }

    /** By itself {@code equals} would miss a write to the order of a set, or to a field that it ignores. */
    private static boolean areAlike(@Nullable Object one, @Nullable Object other, int levels) {
        if (one == other || one == null || other == null || one.getClass() != other.getClass() || levels == 0) {
            return one == other;
        }
        if (one instanceof Object[] these && other instanceof Object[] those) {
            return these.length == those.length
                    && IntStream.range(0, these.length).allMatch(i -> areAlike(these[i], those[i], levels - 1));
        }
        if (!Classes.isJdk(one.getClass()) && !one.getClass().isArray()) {
            return Fields.of(one.getClass()).stream()
                            .map(FieldSlot::new)
                            .allMatch(slot -> areAlike(slot.get(one), slot.get(other), levels - 1))
                    && one.equals(other);
        }
        return switch (one) {
            case Collection<?> all -> areAlike(all.toArray(), ((Collection<?>) other).toArray(), levels);
            case Map<?, ?> map ->
                areAlike(map.keySet(), ((Map<?, ?>) other).keySet(), levels)
                        && areAlike(map.values(), ((Map<?, ?>) other).values(), levels);
            default -> Objects.deepEquals(one, other);
        };
    }
}
