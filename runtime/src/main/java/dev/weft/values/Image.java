package dev.weft.values;

import dev.weft.RefusedError;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A value written alone. It has no bytes if it cannot be written, and then only some of its objects. */
@SuppressWarnings("ArrayRecordComponent") // compared only by matches
record Image(byte @Nullable [] bytes, List<Object> objects) {
    static Image of(Kinds kinds, @Nullable Object value) {
        return of(kinds, value, _ -> {});
    }

    /** Without the names of {@link ValueConstants} and {@link Markers}. */
    static Image unnamed(Kinds kinds, Object value) {
        return of(kinds, value, writer -> writer.namesValues = false);
    }

    /** With the identity hash codes that a state would have. Other images have none, so that equal values match. */
    static Image withHashes(Kinds kinds, Object value) {
        return of(kinds, value, writer -> writer.hashes = GraphWriter.Hashes.ALL);
    }

    private static Image of(Kinds kinds, @Nullable Object value, Consumer<GraphWriter> setting) {
        Out out = new Out();
        GraphWriter writer = new GraphWriter(kinds, out, ValueCodec.MAX_STATE_BYTES, new Object[] {value});
        setting.accept(writer);
        try {
            writer.writeValues("a field");
            return new Image(out.toBytes(), writer.objects());
        } catch (RefusedError | ConcurrentModificationException e) {
            return new Image(null, writer.objects());
        }
    }

    boolean matches(Image other) {
        return bytes != null && Arrays.equals(bytes, other.bytes);
    }
}
