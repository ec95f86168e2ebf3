package dev.weft.values.direct;

import dev.weft.model.Draft;
import dev.weft.values.format.Tag;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Field;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A flat body that is loaded without some of its {@linkplain FlatCollection collections}, for a method that is expected not to use them.
 * Their fields stay null, and a later state gets their bytes from this one. It is for one thread.
 *
 * <p>Nothing else in a flat state can refer to a collection or its parts. So its bytes are the same wherever they stand.
 */
public final class PartialState {
    private final FlatCodec flat;
    private final Object body;
    private final byte[] state;
    private final long wanted;
    private final ToIntFunction<Field> bits;

    /** For each reference, where its bytes begin and end. Null until one is left out. */
    private int @Nullable [] ranges;

    private long leftOut;
    private final DirectCodec direct;

    PartialState(
            DirectCodec direct, FlatCodec flat, Object body, byte[] state, long wanted, ToIntFunction<Field> bits) {
        this.direct = direct;
        this.flat = flat;
        this.body = body;
        this.state = state;
        this.wanted = wanted;
        this.bits = bits;
    }

    /** The fields that were not loaded, as a mask of their bits. */
    public long leftOut() {
        return leftOut;
    }

    /** The body's state now, if those fields have not been used. Null if it is no longer flat. */
    public @Nullable Draft maybeDraft(byte @Nullable [] room) {
        Out out = Out.over(room != null ? room : new byte[state.length])
                .u8(Tag.VERSION)
                .u8(1);
        if (flat.write(body, out, direct.maybeCompared(), this) == null) {
            flat.failed();
            return null;
        }
        byte[] next = out.finish();
        return () -> next;
    }

    /** Passes over the collection that comes next, unless it is wanted. */
    boolean skips(int reference, FlatCollection collection, In in) {
        long mask = collection.mask(bits);
        if ((wanted & mask) != 0) {
            return false;
        }
        int[] all = ranges != null ? ranges : new int[2 * FlatLayout.MOST_REFERENCES];
        ranges = all;
        all[2 * reference] = in.position();
        collection.skip(in);
        all[2 * reference + 1] = in.position();
        leftOut |= mask;
        return true;
    }

    /** Writes the collection as it was, if it was left out. */
    boolean copies(int reference, Out out) {
        int[] all = ranges;
        if (all == null || all[2 * reference + 1] == 0) {
            return false;
        }
        out.raw(state, all[2 * reference], all[2 * reference + 1] - all[2 * reference]);
        return true;
    }
}
