package dev.weft.values.codec;

import dev.weft.values.format.Primitive;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.ValueException;
import dev.weft.values.reflect.RawMemory;
import dev.weft.values.reflect.Supertypes;
import dev.weft.wire.In;
import dev.weft.wire.LargeArrays;
import dev.weft.wire.Out;
import java.lang.reflect.Array;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Arrays. Primitives are copied into the head in bulk; references are the parts. */
public final class ArrayCodec extends TypeCodec {
    private static final long FIRST_BYTE = RawMemory.firstElement(byte[].class);

    private final Class<?> type;
    private final long firstElement;
    private final Class<?> component;
    private final Primitive primitive;
    private final int width;

    public ArrayCodec(Class<?> type) {
        super(new TypeLayout(TypeLayout.Form.ARRAY, type.getName()).withSupertypes(Supertypes.of(type)), REFILLABLE);
        this.type = type;
        firstElement = RawMemory.firstElement(type);
        component = type.getComponentType();
        primitive = Primitive.of(component);
        width = primitive.width();
    }

    /** For an array of references; the others have {@link #writeWhole}. */
    @Override
    public @Nullable Object[] write(Object value, WriteContext writer) {
        return (Object[]) value;
    }

    public int width() {
        return width;
    }

    /** Writes all that follows the type of an array of primitives. Its length is known, so a long head need not move up. */
    public void writeWhole(Object array, WriteContext writer) {
        long length = bytesOf(array);
        writer.need(length);
        Out out = writer.out().varint(length);
        copyOut(array, Math.toIntExact(length), out);
        out.u8(0);
    }

    /** What the elements of an array of primitives take. */
    public long bytesOf(Object array) {
        return (long) length(array) * width;
    }

    private void copyOut(Object array, int length, Out out) {
        if (array.getClass() != type || width == 0) {
            throw new ClassCastException(array.getClass().getName());
        }
        int at = out.skip(length);
        RawMemory.copy(array, firstElement, out.array(), FIRST_BYTE + at, length);
    }

    /** An array of primitives with these bytes. */
    public Object arrayOf(byte[] bytes, int from, int length) {
        Object array = newArray(length);
        readElements(bytes, from, length, array);
        return array;
    }

    @Override
    public Object create(In head, int parts, ReadContext reader) {
        return primitive == Primitive.NONE ? Array.newInstance(component, parts) : newArray(head.remaining());
    }

    /** The reflective way can be a call into the JVM. */
    private static int length(Object array) {
        if (array instanceof long[] longs) {
            return longs.length;
        }
        return array instanceof int[] ints
                ? ints.length
                : array instanceof byte[] bytes ? bytes.length : Array.getLength(array);
    }

    private Object newArray(int bytes) {
        if (bytes >= LargeArrays.LEAST_BYTES) {
            return LargeArrays.make(() -> Array.newInstance(component, bytes / width));
        }
        if (type == long[].class) {
            return new long[bytes / Long.BYTES];
        }
        return type == int[].class
                ? new int[bytes / Integer.BYTES]
                : type == byte[].class ? new byte[bytes] : Array.newInstance(component, bytes / width);
    }

    @Override
    public void fill(GraphNode node, ReadContext reader) {
        if (node.value() instanceof Object[] elements) {
            try {
                System.arraycopy(node.parts(), 0, elements, 0, elements.length);
            } catch (ArrayStoreException e) {
                throw new ValueException(
                        "an element is no longer a " + component.getName() + ". Put its supertypes back", e);
            }
            return;
        }
        readElements(node.head().array(), node.head().position(), node.head().remaining(), node.value());
    }

    private void readElements(byte[] bytes, int from, int length, Object array) {
        Objects.checkFromIndexSize(from, length, bytes.length);
        if (array.getClass() != type || width == 0 || bytesOf(array) != length) {
            throw new IllegalArgumentException("malformed input: an array of " + length + " bytes");
        }
        if (array instanceof boolean[] flags) {
            for (int i = 0; i < length; i++) {
                flags[i] = bytes[from + i] != 0;
            }
        } else {
            RawMemory.copy(bytes, FIRST_BYTE + from, array, firstElement, length);
        }
    }
}
