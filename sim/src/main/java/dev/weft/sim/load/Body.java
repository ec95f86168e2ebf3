package dev.weft.sim.load;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.SplittableRandom;

/** A shared object's state: for each of its two fields the number of the last write, and a count of permits. */
final class Body {
    static final long GUARDED = 1;
    static final long UNGUARDED = 2;
    private static final int PADDING = 40;

    int guarded;
    int permits;
    int unguarded;

    /** How many bytes of noise go with the guarded field. Each write changes them all. */
    int noiseBytes;

    /** Whether its exposure ends with its exposed frames, as a plain body's does. Nothing outside holds a part of any. */
    boolean endsExposure;

    Body(int object) {
        guarded = 2 * object;
        unguarded = 2 * object + 1;
    }

    static Body read(byte[] state) {
        Body body = new Body(0);
        In in = new In(state);
        body.guarded = Integer.reverseBytes(in.i32());
        body.permits = in.count();
        in.skip(PADDING);
        body.unguarded = in.count();
        body.noiseBytes = in.remaining();
        return body;
    }

    /** Padded, so that the store makes patches and not only whole values. */
    byte[] toBytes() {
        byte[] noise = new byte[noiseBytes];
        new SplittableRandom(guarded).nextBytes(noise);
        return new Out()
                .i32(Integer.reverseBytes(guarded)) // so it never begins as an intent does
                .varint(permits)
                .raw(new byte[PADDING], 0, PADDING)
                .varint(unguarded)
                .raw(noise, 0, noiseBytes)
                .toBytes();
    }

    Body take(Body from, long fields) {
        if ((fields & GUARDED) != 0) {
            guarded = from.guarded;
            permits = from.permits;
            noiseBytes = from.noiseBytes;
        }
        if ((fields & UNGUARDED) != 0) {
            unguarded = from.unguarded;
        }
        return this;
    }
}
