package dev.weft.values.object;

import dev.weft.values.format.Primitive;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Field;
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
}
