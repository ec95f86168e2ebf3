package dev.weft.values.graph;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value that was written alone, so that it can be compared with another. It has no bytes if it cannot be written, and then
 * only some of its objects.
 */
@SuppressWarnings("ArrayRecordComponent") // compared only by matches
public record EncodedValue(byte @Nullable [] bytes, List<Object> objects) {
    /** Whether both could be written, and gave the same bytes. Their objects then pair up in order. */
    public boolean matches(EncodedValue other) {
        return bytes != null && Arrays.equals(bytes, other.bytes);
    }
}
