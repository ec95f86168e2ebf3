package dev.weft.values;

import dev.weft.RefusedError;
import dev.weft.values.format.Tag;
import dev.weft.values.format.Waiver;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.graph.IdleBody;
import dev.weft.values.reflect.WeakIdentityMap;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an object readable that an earlier release saved with a value which this one refuses. A method that only reads may end
 * in a save too. So while the body is as it was loaded, its save gives the state that it came from, and nothing is written.
 */
final class RefusedStates {
    /** @param waived the body as it was loaded, written under a {@link Waiver} */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Loaded(byte[] state, byte[] waived) {}

    private final GraphCodec graphs;
    private final WeakIdentityMap<Loaded> bodies = new WeakIdentityMap<>();

    RefusedStates(GraphCodec graphs) {
        this.graphs = graphs;
    }

    void loaded(Object body, byte[] state) {
        if (Tag.versionOf(state) < Tag.VERSION && !IdleBody.is(body)) {
            Waiver waiver = new Waiver();
            byte[] waived = maybeWrite(body, waiver);
            if (waived != null && waiver.wasUsed()) {
                bodies.put(body, new Loaded(state, waived));
            }
        }
    }

    /**
     * An undoing cannot take back a refused change to a pooled value, which belongs to the process. So the body now counts as
     * unchanged if it equals a new copy of its state, which has that value as it is.
     */
    void undone(Object body, Supplier<Object> blank) {
        Loaded loaded = bodies.get(body);
        if (loaded != null) {
            Object copy = blank.get();
            var _ = graphs.readCopy(loaded.state, copy, body, null);
            byte[] waived = maybeWrite(copy, new Waiver());
            if (waived != null && Arrays.equals(waived, maybeWrite(body, new Waiver()))) {
                bodies.put(body, new Loaded(loaded.state, waived));
            }
        }
    }

    /** The body's save has been refused. Throws that, unless it is such a body and has not changed. */
    byte[] unchangedState(Object body, RefusedError refusal) {
        Loaded loaded = bodies.get(body);
        if (loaded == null || !Arrays.equals(loaded.waived, maybeWrite(body, new Waiver()))) {
            throw refusal;
        }
        return loaded.state;
    }

    private byte @Nullable [] maybeWrite(Object body, Waiver waiver) {
        Out out = new Out();
        try {
            var _ = waiver.during(() -> graphs.writeState(out, body));
            return out.toBytes();
        } catch (RefusedError _) {
            return null;
        }
    }
}
