package dev.weft.values;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the fields of any object, the JDK's too. */
public final class Fields {
    private Fields() {}

    /** The instance fields of a class and its superclasses. */
    public static List<Field> of(Class<?> type) {
        return Internals.fields(type);
    }

    /** The target of a static field is ignored. */
    public static @Nullable Object read(Field field, @Nullable Object target) {
        try {
            MethodHandle getter = Internals.LOOKUP.unreflectGetter(field);
            return Modifier.isStatic(field.getModifiers()) ? getter.invoke() : getter.invoke(target);
        } catch (Throwable e) {
            throw Internals.unchecked(e);
        }
    }
}
