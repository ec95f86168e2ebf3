package dev.weft.values.reflect;

import dev.weft.values.format.Primitive;
import java.util.Arrays;
import java.util.Objects;

/** The primitive fields of one class, which it copies to and from a row of bytes: little-endian, in order, with no gaps. */
public final class NumberFields {
    private static final long FIRST_BYTE = RawMemory.firstElement(byte[].class);

    // A field is its offset in the object, shifted, and its width as RawMemory.move takes it.
    private static final int WIDTH_BITS = 4;
    private static final int WIDTH_MASK = (1 << WIDTH_BITS) - 1;

    private final Class<?> type;
    private final int[] fields;
    private final int length;

    /** The slots must be primitive fields of that class. */
    public NumberFields(Class<?> type, FieldSlot[] slots) {
        this.type = type;
        fields = Arrays.stream(slots)
                .mapToInt(slot -> Math.toIntExact(slot.offset() << WIDTH_BITS)
                        | (slot.primitive() == Primitive.BOOLEAN
                                ? RawMemory.BOOLEAN
                                : slot.primitive().width()))
                .toArray();
        length = Arrays.stream(slots).mapToInt(slot -> slot.primitive().width()).sum();
    }

    /** Of the row. */
    public int length() {
        return length;
    }

    public void copyOut(Object owner, byte[] to, int from) {
        long at = start(owner, to, from);
        for (int field : fields) {
            at += RawMemory.move(owner, field >>> WIDTH_BITS, to, at, field & WIDTH_MASK);
        }
    }

    public void copyIn(byte[] bytes, int from, Object owner) {
        long at = start(owner, bytes, from);
        for (int field : fields) {
            at += RawMemory.move(bytes, at, owner, field >>> WIDTH_BITS, field & WIDTH_MASK);
        }
    }

    /** All that keeps the raw accesses within the object and the array. */
    private long start(Object owner, byte[] bytes, int from) {
        if (owner.getClass() != type) {
            throw new ClassCastException(owner.getClass().getName());
        }
        return FIRST_BYTE + Objects.checkFromIndexSize(from, length, bytes.length);
    }
}
