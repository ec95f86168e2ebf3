package dev.weft.values;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads and writes one field. A primitive travels as the bits of a long, so that it need not be boxed. */
final class Slot {
    private static final MethodType GET = MethodType.methodType(Object.class, Object.class);
    private static final MethodType SET = MethodType.methodType(void.class, Object.class, Object.class);
    private static final MethodType GET_BITS = MethodType.methodType(long.class, Object.class);
    private static final MethodType SET_BITS = MethodType.methodType(void.class, Object.class, long.class);

    final Field field;
    final Primitive primitive;
    private final MethodHandle getter;
    private final MethodHandle setter;

    Slot(Field field) {
        this.field = field;
        Class<?> type = field.getType();
        primitive = Primitive.of(type);
        try {
            MethodHandles.Lookup lookup = Internals.LOOKUP;
            MethodHandle get = lookup.findGetter(field.getDeclaringClass(), field.getName(), type);
            MethodHandle set = lookup.findSetter(field.getDeclaringClass(), field.getName(), type);
            if (type == double.class) {
                get = MethodHandles.filterReturnValue(get, cast(Double.class, "doubleToRawLongBits", long.class, type));
                set = MethodHandles.filterArguments(set, 1, cast(Double.class, "longBitsToDouble", type, long.class));
            } else if (type == float.class) {
                get = MethodHandles.filterReturnValue(get, cast(Float.class, "floatToRawIntBits", int.class, type));
                set = MethodHandles.filterArguments(set, 1, cast(Float.class, "intBitsToFloat", type, int.class));
            }
            getter = type.isPrimitive() ? MethodHandles.explicitCastArguments(get, GET_BITS) : get.asType(GET);
            setter = type.isPrimitive() ? MethodHandles.explicitCastArguments(set, SET_BITS) : set.asType(SET);
        } catch (ReflectiveOperationException e) {
            throw Internals.unchecked(e);
        }
    }

    static Slot of(Class<?> owner, String name) {
        for (Field field : Internals.fields(owner)) {
            if (field.getName().equals(name)) {
                return new Slot(field);
            }
        }
        throw new IllegalStateException("this JDK has no field " + owner.getName() + "." + name);
    }

    private static MethodHandle cast(Class<?> owner, String name, Class<?> to, Class<?> from)
            throws ReflectiveOperationException {
        return Internals.LOOKUP.findStatic(owner, name, MethodType.methodType(to, from));
    }

    boolean isReference() {
        return primitive == Primitive.NONE;
    }

    long bits(Object owner) {
        try {
            return (long) getter.invoke(owner);
        } catch (Throwable e) {
            throw Internals.unchecked(e);
        }
    }

    void setBits(Object owner, long bits) {
        try {
            setter.invoke(owner, bits);
        } catch (Throwable e) {
            throw Internals.unchecked(e);
        }
    }

    /** The field's value, boxed if it is a primitive. */
    @Nullable
    Object get(Object owner) {
        if (!isReference()) {
            return primitive.box(bits(owner));
        }
        try {
            return (Object) getter.invoke(owner);
        } catch (Throwable e) {
            throw Internals.unchecked(e);
        }
    }

    /** The value of a field that is never null. */
    Object require(Object owner) {
        return Objects.requireNonNull(get(owner));
    }

    void set(Object owner, @Nullable Object value) {
        if (!isReference()) {
            setBits(owner, Primitive.bits(Objects.requireNonNull(value)));
            return;
        }
        try {
            setter.invoke(owner, value);
        } catch (ClassCastException e) {
            throw Conversions.mismatch(field, value);
        } catch (Throwable e) {
            throw Internals.unchecked(e);
        }
    }

    void copy(Object from, Object to) {
        if (isReference()) {
            set(to, get(from));
        } else {
            setBits(to, bits(from));
        }
    }
}
