package dev.weft.thread.migration;

import dev.weft.thread.change.StoredValue;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * How far one shard's migration has got. It is a key in that shard. A mark that claims progress is written privately, so it
 * survives only with every write before it. {@link #UNKNOWN} takes such a claim back, so it is a record that each older state follows.
 * Thus whichever copy comes to serve the shard, its mark is true of its states.
 *
 * <pre>
 * mark = version:u8(1) stateFormat:u8 stage:u8 digest:string
 * </pre>
 *
 * @param digest of the application under which it reached that stage
 */
record FormatMark(Stage stage, String digest) {
    static final FormatMark UNKNOWN = new FormatMark(Stage.UNKNOWN, "");

    private static final int VERSION = 1;

    /**
     * The order is stored.
     *
     * <pre>
     * UNKNOWN -> BEGUN -> TRIED -> DONE    It may leave any of them out.
     * DONE -> UNKNOWN                      An older state has come in, as from a backup.
     * </pre>
     */
    enum Stage {
        /** No application has been seen that has the class of an older state. So a start with the wrong jar binds nobody. */
        UNKNOWN,
        /** Older states open only under the application with that digest. */
        BEGUN,
        /** Each older state that is left has been skipped, and opens under any application, since one must mend it. */
        TRIED,
        /** It has no older state. */
        DONE
    }

    /** A mark for an earlier state format says nothing of this one. */
    static FormatMark read(byte @Nullable [] stored, int stateFormat) {
        if (stored == null) {
            return UNKNOWN;
        }
        In in = new In(stored);
        int version = in.u8();
        if (version != VERSION) {
            throw new IllegalArgumentException(
                    "a shard's format mark has version " + version + ", but this Weft reads " + VERSION);
        }
        return in.u8() == stateFormat ? new FormatMark(Stage.values()[in.u8()], in.string()) : UNKNOWN;
    }

    byte[] stored(int stateFormat) {
        Out out = new Out().u8(VERSION).u8(stateFormat).u8(stage.ordinal()).string(digest);
        return StoredValue.of(out.toBytes());
    }

    boolean refuses(String application) {
        return stage == Stage.BEGUN && !digest.equals(application);
    }
}
