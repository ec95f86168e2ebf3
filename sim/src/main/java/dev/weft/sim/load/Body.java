package dev.weft.sim.load;

import dev.weft.wire.In;
import dev.weft.wire.Out;

/** A shared object's state: for each of its two fields the number of the last write, and a count of permits. */
final class Body {
    static final long GUARDED = 1;
    static final long UNGUARDED = 2;
    private static final int PADDING = 40;

    int guarded;
    int permits;
    int unguarded;

    Body(int object) {
        guarded = 2 * object;
        unguarded = 2 * object + 1;
    }

    static Body read(byte[] state) {
        Body body = new Body(0);
        In in = new In(state);
        body.guarded = in.i32();
        body.permits = in.count();
        in.skip(PADDING);
        body.unguarded = in.count();
        return body;
    }

    /** Padded, so that the store makes patches and not only whole values. */
    byte[] toBytes() {
        return new Out()
                .i32(guarded)
                .varint(permits)
                .raw(new byte[PADDING], 0, PADDING)
                .varint(unguarded)
                .toBytes();
    }

    Body take(Body from, long fields) {
        if ((fields & GUARDED) != 0) {
            guarded = from.guarded;
            permits = from.permits;
        }
        if ((fields & UNGUARDED) != 0) {
            unguarded = from.unguarded;
        }
        return this;
    }
}
