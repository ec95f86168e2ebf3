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

    /** The field of that class which a VarHandle, a field updater or a getter or setter works on, if it can be told. */
    public static @Nullable Field accessedBy(Object accessor, Class<?> type) {
        for (Field inside : of(accessor.getClass())) {
            if (Internals.isJdk(inside.getDeclaringClass())
                    && inside.getName().matches("offset|fieldOffset")
                    && read(inside, accessor) instanceof Number offset) {
                return of(type).stream()
                        .filter(field -> Memory.offset(field) == offset.longValue())
                        .findFirst()
                        .orElse(null);
            }
        }
        return null;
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
