package dev.weft.values;

import java.lang.reflect.Field;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads and writes one field. A primitive travels as the bits of a long, so that it need not be boxed. */
final class Slot {
    final Field field;
    final Primitive primitive;
    final long offset;

    private final Class<?> declarer;
    private final Class<?> type;
    private final int width;

    Slot(Field field) {
        this.field = field;
        this.declarer = field.getDeclaringClass();
        this.type = field.getType();
        this.primitive = Primitive.of(type);
        this.width = primitive.width;
        this.offset = Memory.offset(field);
    }

    static Slot of(Class<?> owner, String name) {
        for (Field field : Internals.fields(owner)) {
            if (field.getName().equals(name)) {
                return new Slot(field);
            }
        }
        throw new IllegalStateException("this JDK has no field " + owner.getName() + "." + name);
    }

    boolean isReference() {
        return width == 0;
    }

    long bits(Object owner) {
        return Memory.getBits(checked(owner), offset, width);
    }

    void setBits(Object owner, long bits) {
        Memory.putBits(checked(owner), offset, width, primitive == Primitive.BOOLEAN ? bits & 1 : bits);
    }

    private Object checked(Object owner) {
        return declarer.cast(Objects.requireNonNull(owner));
    }

    /** The field's value, boxed if it is a primitive. */
    @Nullable
    Object get(Object owner) {
        return isReference() ? Memory.getReference(checked(owner), offset) : primitive.box(bits(owner));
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
        if (value != null && !type.isInstance(value)) {
            throw Conversions.mismatch(field, value);
        }
        Memory.putReference(checked(owner), offset, value);
    }

    void copy(Object from, Object to) {
        if (isReference()) {
            set(to, get(from));
        } else {
            setBits(to, bits(from));
        }
    }
}
