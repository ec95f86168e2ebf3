package dev.weft.values.reflect;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A Kotlin {@code object} that inherits fields. Its name alone would not say what they hold, so it is written in full, and read
 * as the instance where that holds the same.
 */
public record KotlinObject(Field instance) {
    /** Null for any other class, and for one that holds only final numbers, which is a sentinel. */
    public static @Nullable KotlinObject maybeOf(Class<?> type, Collection<FieldSlot> slots) {
        if (slots.stream()
                .allMatch(slot ->
                        !slot.isReference() && Modifier.isFinal(slot.field().getModifiers()))) {
            return null;
        }
        return Stream.of(type.getDeclaredFields())
                .filter(field -> field.getName().equals("INSTANCE")
                        && field.getType() == type
                        && Modifier.isStatic(field.getModifiers())
                        && isKotlins(type))
                .findAny()
                .map(KotlinObject::new)
                .orElse(null);
    }

    /** A companion may declare such a field too, for a class that has other instances. */
    private static boolean isKotlins(Class<?> type) {
        return Stream.of(type.getDeclaredAnnotations())
                        .anyMatch(mark -> mark.annotationType().getName().equals("kotlin.Metadata"))
                && Stream.of(type.getDeclaredConstructors())
                        .allMatch(made -> Modifier.isPrivate(made.getModifiers()) && made.getParameterCount() == 0);
    }

    /** Null while its class is being initialised. */
    public @Nullable Object maybeInstance() {
        return Fields.read(instance, null);
    }
}
