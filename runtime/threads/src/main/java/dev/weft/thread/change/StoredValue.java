package dev.weft.thread.change;

import dev.weft.wire.In;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * The form in which a shard stores a state: the state, and then four zero bytes. Earlier releases kept versions after the state,
 * with their length in those bytes. A shard is rid of them before it opens.
 */
public final class StoredValue {
    private StoredValue() {}

    public static byte[] of(byte[] state) {
        return Arrays.copyOf(state, state.length + Integer.BYTES);
    }

    /** A copy of the state in a stored value. */
    public static byte[] state(In stored) {
        return stored.raw(stored.remaining() - Integer.BYTES);
    }

    /** The same, in an array of its length that the function gives. */
    public static byte[] state(In stored, IntFunction<byte[]> arrays) {
        int length = stored.remaining() - Integer.BYTES;
        int at = stored.skip(length);
        byte[] state = arrays.apply(length);
        System.arraycopy(stored.array(), at, state, 0, length);
        return state;
    }
}
