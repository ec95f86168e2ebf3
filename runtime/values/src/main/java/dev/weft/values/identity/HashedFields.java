package dev.weft.values.identity;

import dev.weft.Shared;
import dev.weft.values.bytecode.HashUse;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields whose values an object's {@code hashCode} may depend on. */
public final class HashedFields {
    private static final ClassValue<List<FieldSlot>> HASHED_FIELDS = new ClassValue<>() {
        @Override
        protected List<FieldSlot> computeValue(Class<?> type) {
            return HashUse.of(type).byIdentity() || type.isAnnotationPresent(Shared.class)
                    ? List.of()
                    : Fields.of(type).stream()
                            .filter(field -> !field.getType().isPrimitive()
                                    && !Modifier.isTransient(field.getModifiers())
                                    && !Classes.isJdk(field.getDeclaringClass()))
                            .map(FieldSlot::new)
                            .toList();
        }
    };

    /** The hashCode that javac gives a record is final, and hashes an array by its identity. */
    private static final ClassValue<Boolean> HAS_DERIVED_HASH = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return Arrays.stream(type.getDeclaredMethods())
                    .anyMatch(method -> method.getName().equals("hashCode") && Modifier.isFinal(method.getModifiers()));
        }
    };

    private HashedFields() {}

    /** The saved reference fields of a class that has a {@code hashCode} of its own; none for any other. */
    public static List<FieldSlot> of(Class<?> type) {
        return HASHED_FIELDS.get(type);
    }

    /** Whether the value is a record with the {@code hashCode} that the compiler gave it. */
    public static boolean hasDerivedHash(Object value) {
        return value instanceof Record && HAS_DERIVED_HASH.get(value.getClass());
    }

    /** The objects that a record holds. */
    public static List<@Nullable Object> valuesOf(Object record) {
        return HASHED_FIELDS.get(record.getClass()).stream()
                .<@Nullable Object>map(slot -> slot.get(record))
                .toList();
    }
}
