package dev.weft.values.reflect;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the insides of objects by their offsets. The handles are constants, so each call compiles to one
 * access. Nothing is checked here: callers answer for types and bounds, and most should use a {@link FieldSlot}.
 */
public final class RawMemory {
    private static final MethodHandle GET_REFERENCE = access("getReference", Object.class);
    private static final MethodHandle PUT_REFERENCE = access("putReference", void.class, Object.class);
    private static final MethodHandle GET_LONG = access("getLong", long.class);
    private static final MethodHandle PUT_LONG = access("putLong", void.class, long.class);
    private static final MethodHandle GET_INT = access("getInt", int.class);
    private static final MethodHandle PUT_INT = access("putInt", void.class, int.class);
    private static final MethodHandle GET_SHORT = access("getShort", short.class);
    private static final MethodHandle PUT_SHORT = access("putShort", void.class, short.class);
    private static final MethodHandle GET_BYTE = access("getByte", byte.class);
    private static final MethodHandle PUT_BYTE = access("putByte", void.class, byte.class);
    private static final MethodHandle SWAP_LONG = access("compareAndSetLong", boolean.class, long.class, long.class);
    private static final MethodHandle SWAP_INT = access("compareAndSetInt", boolean.class, int.class, int.class);
    private static final MethodHandle SWAP_SHORT =
            access("compareAndSetShort", boolean.class, short.class, short.class);
    private static final MethodHandle SWAP_BYTE = access("compareAndSetByte", boolean.class, byte.class, byte.class);
    private static final MethodHandle SWAP_REFERENCE =
            access("compareAndSetReference", boolean.class, Object.class, Object.class);
    private static final MethodHandle COPY = access("copyMemory", void.class, Object.class, long.class, long.class);
    private static final MethodHandle ALLOCATE =
            JdkAccess.unsafe("allocateInstance", MethodType.methodType(Object.class, Class.class));
    private static final MethodHandle FIELD_OFFSET =
            JdkAccess.unsafe("objectFieldOffset", MethodType.methodType(long.class, Field.class));
    private static final MethodHandle ARRAY_OFFSET =
            JdkAccess.unsafe("arrayBaseOffset", MethodType.methodType(long.class, Class.class));
    private static final MethodHandle ARRAY_SCALE =
            JdkAccess.unsafe("arrayIndexScale", MethodType.methodType(int.class, Class.class));

    static {
        if (ByteOrder.nativeOrder() != ByteOrder.LITTLE_ENDIAN) {
            throw new IllegalStateException("Weft needs a little-endian processor");
        }
    }

    private RawMemory() {}

    private static MethodHandle access(String name, Class<?> result, Class<?>... more) {
        return JdkAccess.unsafe(
                name, MethodType.methodType(result, Object.class, long.class).appendParameterTypes(more));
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
