package dev.weft.values.object;

import dev.weft.values.format.Primitive;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Decides whether a saved value fits a field whose type has changed. */
final class Conversions {
    private Conversions() {}

    /** Boxes, unboxes and widens where that is exact for every value; other references must already fit. */
    static @Nullable Object convert(@Nullable Object value, Field field) {
        Class<?> type = field.getType();
        if (value == null ? !type.isPrimitive() : type.isInstance(value)) {
            return value;
        }
        if (value == null) {
            throw Fields.mismatch(field, null);
        }
        Primitive from = Primitive.ofBox(value.getClass());
        Primitive to = type.isPrimitive() ? Primitive.of(type) : Primitive.ofBox(type);
        if (from == to && from != Primitive.NONE) {
            return value;
        }
        if (!from.widensTo(to)) {
            throw Fields.mismatch(field, value);
        }
        Number number = value instanceof Character character ? Integer.valueOf(character) : (Number) value;
        return switch (to) {
            case DOUBLE -> Double.valueOf(number.doubleValue());
            case FLOAT -> Float.valueOf(number.floatValue());
            default -> to.box(number.longValue());
        };
    }

    /** Refuses a {@code List<String>} in what is now a {@code List<Long>}, which the JVM would let through. */
    static void checkContents(@Nullable Object value, Field field) {
        if (!field.getType().isPrimitive()) {
            check(value, field.getGenericType(), field);
        }
    }

    /** Recurses only as deep as the declared type is nested. */
    private static void check(@Nullable Object value, Type type, Field field) {
        if (value == null) {
            return;
        }
        switch (type) {
            case Class<?> plain when !plain.isInstance(value) -> throw Fields.mismatch(field, value);
            case WildcardType wildcard -> check(value, wildcard.getUpperBounds()[0], field);
            case java.lang.reflect.GenericArrayType array
            when value instanceof Object[] elements ->
                checkAll(Arrays.asList(elements), array.getGenericComponentType(), field);
            case ParameterizedType generic -> {
                check(value, generic.getRawType(), field);
                checkArguments(value, (Class<?>) generic.getRawType(), generic.getActualTypeArguments(), field);
            }
            default -> {}
        }
    }

    private static void checkArguments(Object value, Class<?> raw, Type[] arguments, Field field) {
        if (!Classes.isJdk(raw)) {
            // An application's own generic class: its fields that are declared as a bare type variable.
            for (Field inner : raw.getDeclaredFields()) {
                int variable = Arrays.<Type>asList(raw.getTypeParameters()).indexOf(inner.getGenericType());
                if (variable >= 0) {
                    check(new FieldSlot(inner).get(value), arguments[variable], field);
                }
            }
        } else if (value instanceof Map<?, ?> map && arguments.length == 2) {
            checkAll(map.keySet(), arguments[0], field);
            checkAll(map.values(), arguments[1], field);
        } else if (value instanceof Collection<?> elements) {
            checkAll(elements, arguments[0], field);
        } else if (value instanceof Optional<?> optional) {
            check(optional.orElse(null), arguments[0], field);
        } else if (value instanceof AtomicReference<?> reference) {
            check(reference.get(), arguments[0], field);
        }
    }

    private static void checkAll(Collection<?> values, Type type, Field field) {
        for (Object value : values) {
            check(value, type, field);
        }
    }
}
