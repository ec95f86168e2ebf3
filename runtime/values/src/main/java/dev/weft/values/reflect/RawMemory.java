package dev.weft.values.reflect;

import dev.weft.jdk.JdkAccess;
import dev.weft.jdk.JdkMethod;
import dev.weft.jdk.RawBytes;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the insides of objects by their offsets. The handles are constants, so each call compiles to one
 * access. Nothing is checked here: callers answer for types and bounds, and most should use a {@link FieldSlot}.
 */
public final class RawMemory extends RawBytes {
    /** In place of a width: one byte, of which only the lowest bit counts. */
    static final int BOOLEAN = 0;

    private static final MethodHandle GET_REFERENCE = bound(JdkMethod.GET_REFERENCE);
    private static final MethodHandle PUT_REFERENCE = bound(JdkMethod.PUT_REFERENCE);
    private static final MethodHandle SWAP_LONG = bound(JdkMethod.SWAP_LONG);
    private static final MethodHandle SWAP_INT = bound(JdkMethod.SWAP_INT);
    private static final MethodHandle SWAP_SHORT = bound(JdkMethod.SWAP_SHORT);
    private static final MethodHandle SWAP_BYTE = bound(JdkMethod.SWAP_BYTE);
    private static final MethodHandle SWAP_REFERENCE = bound(JdkMethod.SWAP_REFERENCE);
    private static final MethodHandle ALLOCATE = bound(JdkMethod.ALLOCATE);
    private static final MethodHandle NEW_ALLOCATOR =
            JdkMethod.NEW_ALLOCATOR.handle().bindTo(JdkAccess.LOOKUP);
    private static final MethodHandle ALLOCATE_WITH = JdkMethod.ALLOCATE_WITH.handle();
    private static final MethodHandle FIELD_OFFSET = bound(JdkMethod.FIELD_OFFSET);
    private static final MethodHandle ARRAY_SCALE = bound(JdkMethod.ARRAY_SCALE);

    private RawMemory() {}

    static long offset(Field field) {
        try {
            return (long) FIELD_OFFSET.invoke(field);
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

    /** What {@link #blankFrom} needs to make objects of that class. */
    public static Object mouldOf(Class<?> type) {
        SupertypesFirst.prepare(type);
        try {
            return (MethodHandle) NEW_ALLOCATOR.invoke(type, Object.class.getConstructor());
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /** As {@link #blank}, which on a crowded machine is a call into the JVM; see {@code conf/crowded.options}. No constructor runs. */
    public static Object blankFrom(Object mould) {
        try {
            return (Object) ALLOCATE_WITH.invokeExact(mould);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /** Whether the bytes from that place on begin with those of the other array, which must fit. The JDK's way suits long runs. */
    public static boolean matches(byte[] bytes, int from, byte[] expected) {
        long at = FIRST_BYTE + Objects.checkFromIndexSize(from, expected.length, bytes.length);
        return same(bytes, at, expected, FIRST_BYTE, expected.length);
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
        return switch (width) {
            case Long.BYTES -> get64(owner, offset);
            case Integer.BYTES -> get32(owner, offset);
            case Short.BYTES -> get16(owner, offset);
            default -> get8(owner, offset);
        };
    }

    /** Brings the object into the processor's cache, if the caller uses the result. That is a byte of its header, and means nothing. */
    public static int touch(Object object) {
        return (int) get8(object, 0);
    }

    public static void putBits(Object owner, long offset, int width, long bits) {
        switch (width) {
            case Long.BYTES -> put64(owner, offset, bits);
            case Integer.BYTES -> put32(owner, offset, bits);
            case Short.BYTES -> put16(owner, offset, bits);
            default -> put8(owner, offset, bits);
        }
    }

    /** Copies a number of that many bytes, or a {@link #BOOLEAN}. Returns how many bytes that took. */
    static int move(Object from, long fromOffset, Object to, long toOffset, int width) {
        switch (width) {
            case Long.BYTES -> put64(to, toOffset, get64(from, fromOffset));
            case Integer.BYTES -> put32(to, toOffset, get32(from, fromOffset));
            case Short.BYTES -> put16(to, toOffset, get16(from, fromOffset));
            default -> put8(to, toOffset, get8(from, fromOffset) & (width == BOOLEAN ? 1 : -1));
        }
        return Math.max(1, width);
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
}
