package dev.weft.thread.change;

import dev.weft.wire.In;
import java.util.Arrays;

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
}
