package dev.weft.wire;

import java.util.function.Supplier;

/**
 * Makes the arrays in which large values travel. A member's collector gives up on an allocation that fails just after a full collection, also if
 * that freed most of the heap, and other threads have filled it with garbage while this one had no core. So only a repeated failure shows a full heap.
 */
public final class LargeArrays {
    /** A smaller one mostly comes from its thread's own buffer, and then the JVM itself tries twice. */
    public static final int LEAST_BYTES = 16 << 10;

    /** Each try that fails has had a full collection of its own. */
    private static final int TRIES = 3;

    private LargeArrays() {}

    public static byte[] bytes(int length) {
        return make(() -> new byte[length]);
    }

    /** The allocation must have no other effect. */
    public static <A> A make(Supplier<A> allocation) {
        for (int tries = 1; ; tries++) {
            try {
                return allocation.get();
            } catch (OutOfMemoryError e) {
                if (tries == TRIES) {
                    throw e;
                }
            }
        }
    }

    /** As {@code Arrays.copyOf}. */
    static byte[] grown(byte[] bytes, int length) {
        byte[] larger = length < LEAST_BYTES ? new byte[length] : bytes(length);
        System.arraycopy(bytes, 0, larger, 0, bytes.length);
        return larger;
    }

    static byte[] copy(byte[] bytes, int from, int length) {
        byte[] copy = bytes(length);
        System.arraycopy(bytes, from, copy, 0, length);
        return copy;
    }
}
