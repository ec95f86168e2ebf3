package dev.weft.jdk;

import java.lang.invoke.MethodHandle;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes numbers at an offset in an object, or with no object at an address outside the heap. The handles are constants, so each
 * call compiles to one access. Nothing is checked here: callers answer for the bounds.
 */
public abstract class RawBytes {
    private static final Object UNSAFE = Objects.requireNonNull(JdkMethod.GET_UNSAFE.call());
    private static final MethodHandle GET_LONG = bound(JdkMethod.GET_LONG);
    private static final MethodHandle PUT_LONG = bound(JdkMethod.PUT_LONG);
    private static final MethodHandle GET_INT = bound(JdkMethod.GET_INT);
    private static final MethodHandle PUT_INT = bound(JdkMethod.PUT_INT);
    private static final MethodHandle GET_SHORT = bound(JdkMethod.GET_SHORT);
    private static final MethodHandle PUT_SHORT = bound(JdkMethod.PUT_SHORT);
    private static final MethodHandle GET_BYTE = bound(JdkMethod.GET_BYTE);
    private static final MethodHandle PUT_BYTE = bound(JdkMethod.PUT_BYTE);
    private static final MethodHandle COPY = bound(JdkMethod.COPY);
    private static final MethodHandle ARRAY_OFFSET = bound(JdkMethod.ARRAY_OFFSET);

    /** The offset of a byte array's first element. */
    public static final long FIRST_BYTE = firstElement(byte[].class);

    static {
        if (ByteOrder.nativeOrder() != ByteOrder.LITTLE_ENDIAN) {
            throw new IllegalStateException("Weft needs a little-endian processor");
        }
    }

    protected RawBytes() {}

    protected static MethodHandle bound(JdkMethod method) {
        return method.handle().bindTo(UNSAFE);
    }

    /** Where the elements of such an array begin. */
    public static long firstElement(Class<?> arrayType) {
        try {
            return (long) ARRAY_OFFSET.invoke(arrayType);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    // Numbers of so many bits, with their signs extended. Each method is small enough to be inlined anywhere.

    public static long get64(@Nullable Object owner, long offset) {
        try {
            return (long) GET_LONG.invoke(owner, offset);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    public static void put64(@Nullable Object owner, long offset, long bits) {
        try {
            PUT_LONG.invoke(owner, offset, bits);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    public static long get32(@Nullable Object owner, long offset) {
        try {
            return (int) GET_INT.invoke(owner, offset);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    public static void put32(@Nullable Object owner, long offset, long bits) {
        try {
            PUT_INT.invoke(owner, offset, (int) bits);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    public static long get16(@Nullable Object owner, long offset) {
        try {
            return (short) GET_SHORT.invoke(owner, offset);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    public static void put16(@Nullable Object owner, long offset, long bits) {
        try {
            PUT_SHORT.invoke(owner, offset, (short) bits);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    public static long get8(@Nullable Object owner, long offset) {
        try {
            return (byte) GET_BYTE.invoke(owner, offset);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    public static void put8(@Nullable Object owner, long offset, long bits) {
        try {
            PUT_BYTE.invoke(owner, offset, (byte) bits);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /** Between arrays of primitives, or memory outside the heap. */
    public static void copy(@Nullable Object from, long fromOffset, @Nullable Object to, long toOffset, long bytes) {
        try {
            COPY.invoke(from, fromOffset, to, toOffset, bytes);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /**
     * Whether two short runs of bytes are equal. The JDK's way takes longer to begin than this does to end. It may read up to eight bytes
     * before either, where an array has its header.
     */
    public static boolean same(@Nullable Object one, long oneAt, @Nullable Object other, long otherAt, int length) {
        long last = (long) length - Long.BYTES;
        long differences = get64(one, oneAt + last) ^ get64(other, otherAt + last);
        if (last < 0) {
            return length == 0 || differences >>> (-last * Byte.SIZE) == 0;
        }
        for (long at = 0; at < last; at += Long.BYTES) {
            differences |= get64(one, oneAt + at) ^ get64(other, otherAt + at);
        }
        return differences == 0;
    }
}
