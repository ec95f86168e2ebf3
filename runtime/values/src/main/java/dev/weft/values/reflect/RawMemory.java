package dev.weft.values.reflect;

import dev.weft.jdk.JdkAccess;
import dev.weft.jdk.JdkMethod;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the insides of objects by their offsets. The handles are constants, so each call compiles to one
 * access. Nothing is checked here: callers answer for types and bounds, and most should use a {@link FieldSlot}.
 */
public final class RawMemory {
    private static final Object UNSAFE = Objects.requireNonNull(JdkMethod.GET_UNSAFE.call());
    private static final MethodHandle GET_REFERENCE = bound(JdkMethod.GET_REFERENCE);
    private static final MethodHandle PUT_REFERENCE = bound(JdkMethod.PUT_REFERENCE);
    private static final MethodHandle GET_LONG = bound(JdkMethod.GET_LONG);
    private static final MethodHandle PUT_LONG = bound(JdkMethod.PUT_LONG);
    private static final MethodHandle GET_INT = bound(JdkMethod.GET_INT);
    private static final MethodHandle PUT_INT = bound(JdkMethod.PUT_INT);
    private static final MethodHandle GET_SHORT = bound(JdkMethod.GET_SHORT);
    private static final MethodHandle PUT_SHORT = bound(JdkMethod.PUT_SHORT);
    private static final MethodHandle GET_BYTE = bound(JdkMethod.GET_BYTE);
    private static final MethodHandle PUT_BYTE = bound(JdkMethod.PUT_BYTE);
    private static final MethodHandle SWAP_LONG = bound(JdkMethod.SWAP_LONG);
    private static final MethodHandle SWAP_INT = bound(JdkMethod.SWAP_INT);
    private static final MethodHandle SWAP_SHORT = bound(JdkMethod.SWAP_SHORT);
    private static final MethodHandle SWAP_BYTE = bound(JdkMethod.SWAP_BYTE);
    private static final MethodHandle SWAP_REFERENCE = bound(JdkMethod.SWAP_REFERENCE);
    private static final MethodHandle COPY = bound(JdkMethod.COPY);
    private static final MethodHandle ALLOCATE = bound(JdkMethod.ALLOCATE);
    private static final MethodHandle FIELD_OFFSET = bound(JdkMethod.FIELD_OFFSET);
    private static final MethodHandle ARRAY_OFFSET = bound(JdkMethod.ARRAY_OFFSET);
    private static final MethodHandle ARRAY_SCALE = bound(JdkMethod.ARRAY_SCALE);

    static {
        if (ByteOrder.nativeOrder() != ByteOrder.LITTLE_ENDIAN) {
            throw new IllegalStateException("Weft needs a little-endian processor");
        }
    }

    private RawMemory() {}

    private static MethodHandle bound(JdkMethod method) {
        return method.handle().bindTo(UNSAFE);
    }

    static long offset(Field field) {
        try {
            return (long) FIELD_OFFSET.invoke(field);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /** Where the elements of such an array begin. */
    public static long firstElement(Class<?> arrayType) {
        try {
            return (long) ARRAY_OFFSET.invoke(arrayType);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /** How many bytes each element of such an array takes. */
    public static int elementSize(Class<?> arrayType) {
        try {
            return (int) ARRAY_SCALE.invoke(arrayType);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /** An object with every field at its default. */
    public static Object blank(Class<?> type) {
        SupertypesFirst.prepare(type);
        try {
            return (Object) ALLOCATE.invoke(type);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    public static @Nullable Object getReference(Object owner, long offset) {
        try {
            return (Object) GET_REFERENCE.invoke(owner, offset);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    public static void putReference(Object owner, long offset, @Nullable Object value) {
        try {
            PUT_REFERENCE.invoke(owner, offset, value);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /** A number of that many bytes, with its sign extended. */
    public static long getBits(Object owner, long offset, int width) {
        try {
            return switch (width) {
                case Long.BYTES -> (long) GET_LONG.invoke(owner, offset);
                case Integer.BYTES -> (int) GET_INT.invoke(owner, offset);
                case Short.BYTES -> (short) GET_SHORT.invoke(owner, offset);
                default -> (byte) GET_BYTE.invoke(owner, offset);
            };
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /** Brings the object into the processor's cache, if the caller uses the result. That is a byte of its header, and means nothing. */
    public static int touch(Object object) {
        try {
            return (byte) GET_BYTE.invoke(object, 0L);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    public static void putBits(Object owner, long offset, int width, long bits) {
        try {
            switch (width) {
                case Long.BYTES -> {
                    PUT_LONG.invoke(owner, offset, bits);
                }
                case Integer.BYTES -> {
                    PUT_INT.invoke(owner, offset, (int) bits);
                }
                case Short.BYTES -> {
                    PUT_SHORT.invoke(owner, offset, (short) bits);
                }
                default -> {
                    PUT_BYTE.invoke(owner, offset, (byte) bits);
                }
            }
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    public static boolean compareAndSetLong(Object owner, long offset, long expected, long value) {
        try {
            return (boolean) SWAP_LONG.invoke(owner, offset, expected, value);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    public static boolean compareAndSetBits(Object owner, long offset, int width, long expected, long bits) {
        try {
            return switch (width) {
                case Long.BYTES -> compareAndSetLong(owner, offset, expected, bits);
                case Integer.BYTES -> (boolean) SWAP_INT.invoke(owner, offset, (int) expected, (int) bits);
                case Short.BYTES -> (boolean) SWAP_SHORT.invoke(owner, offset, (short) expected, (short) bits);
                default -> (boolean) SWAP_BYTE.invoke(owner, offset, (byte) expected, (byte) bits);
            };
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    public static boolean compareAndSetReference(
            Object owner, long offset, @Nullable Object expected, @Nullable Object value) {
        try {
            return (boolean) SWAP_REFERENCE.invoke(owner, offset, expected, value);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /** Between two arrays of primitives. */
    public static void copy(Object from, long fromOffset, Object to, long toOffset, long bytes) {
        try {
            COPY.invoke(from, fromOffset, to, toOffset, bytes);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }
}
