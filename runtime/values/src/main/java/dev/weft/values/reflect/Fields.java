package dev.weft.values.reflect;

import dev.weft.jdk.JdkAccess;
import dev.weft.jdk.JdkField;
import dev.weft.values.format.ValueException;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the fields of any object, the JDK's too. */
public final class Fields {
    /** The fields in which handles and updaters keep the offset of the field that they work on. */
    private static final Set<String> OFFSETS = JdkField.namesOf(
            JdkField.METHOD_HANDLE_OFFSET,
            JdkField.VAR_HANDLE_OFFSET,
            JdkField.INT_UPDATER_OFFSET,
            JdkField.LONG_UPDATER_OFFSET,
            JdkField.REFERENCE_UPDATER_OFFSET);

    private static final ClassValue<List<FieldSlot>> REFERENCES = new ClassValue<>() {
        @Override
        protected List<FieldSlot> computeValue(Class<?> type) {
            return of(type).stream()
                    .map(FieldSlot::new)
                    .filter(FieldSlot::isReference)
                    .toList();
        }
    };

    private Fields() {}

    /** Those {@linkplain #of fields} that can hold objects. */
    public static List<FieldSlot> references(Class<?> type) {
        return REFERENCES.get(type);
    }

    /** The instance fields of a class and its superclasses, those of superclasses first. */
    public static List<Field> of(Class<?> type) {
        List<Field> fields = type.getSuperclass() == null ? new ArrayList<>() : of(type.getSuperclass());
        for (Field field : type.getDeclaredFields()) {
            if (!Modifier.isStatic(field.getModifiers())) {
                fields.add(field);
            }
        }
        return fields;
    }

    /** Whether Error Prone's mark says that the field only keeps a result which any reader may work out. */
    public static boolean isLazyInit(Field field) {
        return Arrays.stream(field.getAnnotations())
                .anyMatch(mark -> mark.annotationType().getSimpleName().equals("LazyInit"));
    }

    /** The field of that class which a VarHandle, a field updater or a getter or setter works on, if it can be told. */
    public static @Nullable Field accessedBy(Object accessor, Class<?> type) {
        for (Field inside : of(accessor.getClass())) {
            if (Classes.isJdk(inside.getDeclaringClass())
                    && OFFSETS.contains(inside.getName())
                    && read(inside, accessor) instanceof Number offset) {
                return of(type).stream()
                        .filter(field -> RawMemory.offset(field) == offset.longValue())
                        .findFirst()
                        .orElse(null);
            }
        }
        return null;
    }

    /** The target of a static field is ignored. */
    public static @Nullable Object read(Field field, @Nullable Object target) {
        SupertypesFirst.prepare(field.getDeclaringClass());
        try {
            MethodHandle getter = JdkAccess.LOOKUP.unreflectGetter(field);
            return Modifier.isStatic(field.getModifiers()) ? getter.invoke() : getter.invoke(target);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /** Reads an instance field, and is quicker than {@link #read} when used often. */
    public static Function<Object, @Nullable Object> getter(Field field) {
        return new FieldSlot(field)::get;
    }

    /** The field as an error message names it. */
    public static String name(Field field) {
        return field.getDeclaringClass().getName() + "." + field.getName();
    }

    /** The error for a saved value that does not fit the field. */
    public static ValueException mismatch(Field field, @Nullable Object value) {
        return new ValueException("the field " + name(field) + " is now of type "
                + field.getGenericType().getTypeName() + ", but holds "
                + (value == null ? "null" : "a " + value.getClass().getTypeName())
                + ". Put the old type back, add a field of the new type under another name, and convert in your code");
    }
}
