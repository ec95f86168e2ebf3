package dev.weft.values;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;

/** Reads and writes words of an object by their offsets. The handles are constants, so each call compiles to one access. */
final class Memory {
    private static final MethodHandle GET_LONG = find("getLong", long.class);
    private static final MethodHandle SWAP_LONG = find("compareAndSetLong", boolean.class, long.class, long.class);

    private Memory() {}

    private static MethodHandle find(String name, Class<?> result, Class<?>... more) {
        return Internals.unsafe(
                name, MethodType.methodType(result, Object.class, long.class).appendParameterTypes(more));
    }

    static long getLong(Object owner, long offset) {
        try {
            return (long) GET_LONG.invokeExact(owner, offset);
        } catch (Throwable e) {
            throw Internals.unchecked(e);
        }
    }

    static boolean compareAndSetLong(Object owner, long offset, long expected, long value) {
        try {
            return (boolean) SWAP_LONG.invokeExact(owner, offset, expected, value);
        } catch (Throwable e) {
            throw Internals.unchecked(e);
        }
    }
}
