package dev.weft.values.object;

import dev.weft.jdk.JdkClass;
import dev.weft.jdk.JdkField;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.reflect.FieldSlot;
import java.lang.reflect.Field;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a few classes need besides a copy of their fields: throwables, sets made from maps, counts by an enum, and whatever stores hash codes. */
interface SpecialCase {
    /** May replace the values of the reference fields, or refuse the object. */
    default void beforeWrite(Object value, @Nullable Object[] parts) {}

    default void afterFill(Object value, ReadContext reader) {}

    static @Nullable SpecialCase maybeOf(Class<?> type, FieldSlot[] references) {
        if (Throwable.class.isAssignableFrom(type)) {
            return new Thrown(
                    indexOf(references, JdkField.THROWABLE_STACK_TRACE.get()),
                    indexOf(references, JdkField.THROWABLE_MESSAGE.get()));
        }
        if (JdkClass.SET_FROM_MAP.includes(type)) {
            return new SetFromMap(FieldSlot.of(JdkField.SET_FROM_MAP_MAP), FieldSlot.of(JdkField.SET_FROM_MAP_KEYS));
        }
        SpecialCase counts = EnumCounts.maybeOf(type, references);
        return counts != null ? counts : StoredHashCheck.maybeOf(type, references);
    }

    private static int indexOf(FieldSlot[] references, Field field) {
        int index = 0;
        while (!references[index].field().equals(field)) {
            index++;
        }
        return index;
    }

    /** The JVM works out a stack trace, and a NullPointerException's message, only when they are asked for. */
    record Thrown(int stackTrace, int message) implements SpecialCase {
        @Override
        public void beforeWrite(Object value, @Nullable Object[] parts) {
            parts[stackTrace] = ((Throwable) value).getStackTrace();
            if (value.getClass() == NullPointerException.class) {
                parts[message] = ((Throwable) value).getMessage();
            }
        }
    }

    /** It keeps its map's key set in a transient field. */
    record SetFromMap(FieldSlot map, FieldSlot keys) implements SpecialCase {
        @Override
        public void afterFill(Object value, ReadContext reader) {
            keys.set(value, ((Map<?, ?>) map.require(value)).keySet());
        }
    }
}
