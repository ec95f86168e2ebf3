package dev.weft.values.reflect;

import dev.weft.jdk.JdkField;
import dev.weft.values.format.Primitive;
import java.lang.reflect.Field;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads and writes one field. A primitive travels as the bits of a long, so that it need not be boxed. */
public final class FieldSlot {
    /** What Scala 3 keeps in a lazy val's field while a thread works the value out. */
    private static final Set<String> UNDER_WAY =
            Set.of("scala.runtime.LazyVals$Evaluating$", "scala.runtime.LazyVals$Waiting");

    private final Field field;
    private final Primitive primitive;
    private final long offset;

    private final Class<?> declarer;
    private final Class<?> type;
    private final int width;
    private final boolean isLazyVal;

    public FieldSlot(Field field) {
        this.field = field;
        this.declarer = field.getDeclaringClass();
        this.type = field.getType();
        this.primitive = Primitive.of(type);
        this.width = primitive.width();
        this.offset = RawMemory.offset(field);
        this.isLazyVal = type == Object.class && field.getName().contains("$lzy");
    }

    public static FieldSlot of(JdkField field) {
        return new FieldSlot(field.get());
    }

    /** Finds none of the JDK's fields, which {@link JdkField} must list. */
    public static FieldSlot ofApplication(Class<?> owner, String name) {
        for (Field field : Fields.of(owner)) {
            if (field.getName().equals(name) && !Classes.isJdk(field.getDeclaringClass())) {
                return new FieldSlot(field);
            }
        }
        throw new IllegalStateException("the application has no field " + owner.getName() + "." + name);
    }

    public Field field() {
        return field;
    }

    public Primitive primitive() {
        return primitive;
    }

    public long offset() {
        return offset;
    }

    /** Whether it may hold a mark of Scala's that {@link #get} hides. */
    public boolean isLazyVal() {
        return isLazyVal;
    }

    /** Whether the object has this field. */
    public boolean isOf(Object owner) {
        return declarer.isInstance(owner);
    }

    public boolean isReference() {
        return width == 0;
    }

    public long bits(Object owner) {
        return RawMemory.getBits(checked(owner), offset, width);
    }

    public void setBits(Object owner, long bits) {
        RawMemory.putBits(checked(owner), offset, width, primitive == Primitive.BOOLEAN ? bits & 1 : bits);
    }

    private Object checked(Object owner) {
        return declarer.cast(Objects.requireNonNull(owner));
    }

    /** The field's value, boxed if it is a primitive. */
    public @Nullable Object get(Object owner) {
        return isReference()
                ? unlessUnderWay(RawMemory.getReference(checked(owner), offset))
                : primitive.box(bits(owner));
    }

    /** Such a mark stands for a thread, as a lock's holder does, and a copy that had it would wait for ever. */
    private @Nullable Object unlessUnderWay(@Nullable Object value) {
        return isLazyVal && value != null && UNDER_WAY.contains(value.getClass().getName()) ? null : value;
    }

    /** The value of a field that is never null. */
    public Object require(Object owner) {
        return Objects.requireNonNull(get(owner));
    }

    public void set(Object owner, @Nullable Object value) {
        if (!isReference()) {
            setBits(owner, Primitive.bits(Objects.requireNonNull(value)));
            return;
        }
        if (value != null && !type.isInstance(value)) {
            throw Fields.mismatch(field, value);
        }
        RawMemory.putReference(checked(owner), offset, unlessUnderWay(value));
    }

    public void copy(Object from, Object to) {
        if (isReference()) {
            set(to, get(from));
        } else {
            setBits(to, bits(from));
        }
    }
}
