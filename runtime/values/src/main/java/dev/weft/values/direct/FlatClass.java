package dev.weft.values.direct;

import dev.weft.values.codec.ArrayCodec;
import dev.weft.values.format.Primitive;
import dev.weft.values.format.Scalars;
import dev.weft.values.format.Tag;
import dev.weft.values.format.Text;
import dev.weft.values.graph.ConstantFinder;
import dev.weft.values.identity.StringLiterals;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.RawMemory;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A class whose fields hold only numbers, {@link Scalars} and arrays of numbers. If such an object is the only one in its graph, all but
 * its data is known beforehand, so it needs no writer or reader, and no numbering. Most of a small value's cost is in reaching those.
 */
final class FlatClass {
    // These two keep an object far below the limits on size.
    private static final int MOST_REFERENCES = 16;
    private static final int MOST_ARRAY_BYTES = 1 << 16;

    /**
     * A field that is no number.
     *
     * @param arrays null if it holds a scalar
     * @param type what comes before an array's length
     */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Reference(
            long offset, Class<?> declared, @Nullable ArrayCodec arrays, byte[] type) {}

    final ObjectCodec codec;

    private final FieldSlot[] numbers;
    private final int headLength;
    private final Reference[] references;
    private final int arrayCount;

    private FlatClass(ObjectCodec codec, Shapes shapes) {
        this.codec = codec;
        numbers = codec.primitives();
        headLength = Arrays.stream(numbers)
                .mapToInt(slot -> slot.primitive().width())
                .sum();
        List<Class<?>> declared = new ArrayList<>(List.of(codec.type()));
        references = Arrays.stream(codec.references())
                .map(slot -> describe(slot, declared, shapes))
                .toArray(Reference[]::new);
        arrayCount = (int)
                Arrays.stream(references).filter(field -> field.arrays != null).count();
    }

    /** For a class that {@link ShapeGenerator#suits}. */
    static @Nullable FlatClass maybeOf(ObjectCodec codec, Shapes shapes) {
        boolean isFlat = codec.references().length <= MOST_REFERENCES
                && Arrays.stream(codec.references())
                        .map(slot -> slot.field().getType())
                        .allMatch(type ->
                                type.isArray() ? type.componentType().isPrimitive() : Scalars.isScalarType(type));
        return isFlat ? new FlatClass(codec, shapes) : null;
    }

    private static Reference describe(FieldSlot slot, List<Class<?>> declared, Shapes shapes) {
        Class<?> type = slot.field().getType();
        if (!type.isArray()) {
            return new Reference(slot.offset(), type, null, new byte[0]);
        }
        Shape shape = Objects.requireNonNull(shapes.of(type).shape());
        int number = declared.indexOf(type);
        if (number < 0) {
            declared.add(type);
        }
        byte[] before = number < 0
                ? shape.declaration
                : new Out().varint((long) Tag.FIRST_TYPE + number).toBytes();
        return new Reference(slot.offset(), type, (ArrayCodec) shape.codec, before);
    }

    /** Room for an object and then its arrays, which is their order in its graph. */
    Object[] newTable(Object value) {
        Object[] table = new Object[1 + arrayCount];
        table[0] = value;
        return table;
    }

    /**
     * Writes all that follows the type of the table's object, and puts its arrays there. False if an array is missing, large or held twice, or
     * if a value is a constant or a long string.
     */
    boolean write(Object[] table, Out out, ConstantFinder constants) {
        Object value = table[0];
        out.varint(headLength);
        for (FieldSlot slot : numbers) {
            int width = slot.primitive().width();
            Primitive.write(out, RawMemory.getBits(value, slot.offset(), width), width);
        }
        out.varint(references.length);
        int count = 1;
        for (Reference field : references) {
            Object part = RawMemory.getReference(value, field.offset);
            if (part != null && constants.maybeCompared(part, true) != null) {
                return false;
            }
            if (field.arrays == null) {
                if (!Scalars.write(part, out)) {
                    return false;
                }
            } else if (part == null || contains(table, count, part) || field.arrays.bytesOf(part) > MOST_ARRAY_BYTES) {
                return false;
            } else {
                table[count++] = part;
                field.arrays.writeWhole(part, out.raw(field.type, 0, field.type.length));
            }
        }
        return true;
    }

    private static boolean contains(Object[] table, int count, Object array) {
        for (int i = 1; i < count; i++) {
            if (table[i] == array) {
                return true;
            }
        }
        return false;
    }

    /** The reverse, for a blank object. False if the bytes have another form. It throws if they are damaged. */
    boolean read(Object[] table, In in) {
        Object value = table[0];
        if (in.varint() != headLength) {
            return false;
        }
        for (FieldSlot slot : numbers) {
            int width = slot.primitive().width();
            long bits = Primitive.read(in, width);
            RawMemory.putBits(value, slot.offset(), width, slot.primitive() == Primitive.BOOLEAN ? bits & 1 : bits);
        }
        if (in.varint() != references.length) {
            return false;
        }
        int count = 1;
        for (Reference field : references) {
            Object part;
            if (field.arrays == null) {
                int tag = in.count();
                if (tag > Tag.STRING) {
                    return false;
                }
                part = field.declared.cast(readScalar(tag, in)); // the store checks no type
            } else {
                if (!Shape.skip(in, field.type)) {
                    return false;
                }
                int length = in.count();
                part = field.arrays.arrayOf(in.array(), in.skip(length), length);
                if (in.varint() != 0) {
                    return false;
                }
                table[count++] = part;
            }
            RawMemory.putReference(value, field.offset, part);
        }
        return true;
    }

    /** For a tag up to {@link Tag#STRING}. */
    static @Nullable Object readScalar(int tag, In in) {
        return tag == Tag.STRING ? StringLiterals.canonical(Text.read(in)) : Scalars.read(tag, in);
    }
}
