package dev.weft.values.patch;

import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The places in one large array or collection that may have changed since the last save. As a consumer it takes an array's indexes. */
abstract sealed class Places implements IntConsumer permits Blocks, Rows {
    /** Takes what an object has in some place, beside what is stored there. */
    interface Findings {
        /** So many bytes of the head, from that offset on, are now these. */
        void head(Shadow shadow, int at, int stored, byte[] live, int from, int length);

        /** The stored parts from that place on are now these. The place counts in the live object. */
        void parts(Shadow shadow, int at, @Nullable Object[] stored, @Nullable Object[] live);
    }

    /** The call is about to be made. False if it may change any place. */
    abstract boolean note(Change.Call call);

    /** Those of an array's elements are about to be changed. The range may be out of bounds, since the change then throws. */
    abstract void noteRange(int from, int to);

    /** Gives what lies in the places that were noted. False, with nothing given, if that cannot be all. */
    abstract boolean look(Findings findings);

    /** What {@link #look} has given is stored. */
    abstract void adopt();
}
