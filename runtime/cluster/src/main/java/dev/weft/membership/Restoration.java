package dev.weft.membership;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/**
 * How far a backup has been put into the cluster. While that is {@linkplain #isUnderWay under way}, no object is served
 * and no timer fires.
 *
 * <pre>
 * NONE     -> CHECKING   a restore begins, and every member is evicted
 * CHECKING -> CHECKING   another command takes over
 * CHECKING -> NONE       the cluster has objects after all
 * CHECKING -> FILLING    it has none
 * FILLING  -> FILLING    another command takes over, with the same backup, and the numbers rise again
 * FILLING  -> NONE       all of the backup is saved
 * </pre>
 *
 * @param step counts the changes. Each is made on top of the one before, so a command that was overtaken makes none
 * @param command a random number of the command that made this one
 * @param backup the fingerprint of its file
 */
public record Restoration(long step, Stage stage, long command, long backup) implements Writable {
    /** How often a shard may have changed its primary at once after a backup, with fencing tokens still rising after a restore. */
    public static final int TERM_MARGIN = 4_096;

    public static final Restoration NEVER = new Restoration(0, Stage.NONE, 0, 0);

    /** What callers and operators are told meanwhile. */
    public static final String UNDER_WAY =
            "a backup is being restored; if `weft restore` was stopped, run it again with the same file";

    /** What the command that was overtaken is told. */
    public static final String OVERTAKEN = "another `weft restore` has taken over";

    /** The order is stored. */
    public enum Stage {
        NONE,
        CHECKING,
        FILLING
    }

    public boolean isUnderWay() {
        return stage != Stage.NONE;
    }

    /** Whether this step takes over the filling that another command has begun. */
    public boolean resumes(Restoration earlier) {
        return stage == Stage.FILLING && step > earlier.step && command != earlier.command;
    }

    public static Restoration read(In in) {
        long step = in.varint();
        int stage = in.u8();
        if (stage >= Stage.values().length) {
            throw new IllegalArgumentException("malformed input: stage " + stage + " of a restore");
        }
        return step == 0 ? NEVER : new Restoration(step, Stage.values()[stage], in.i64(), in.i64());
    }

    @Override
    public void write(Out out) {
        out.varint(step).u8(stage.ordinal());
        if (step != 0) {
            out.i64(command).i64(backup);
        }
    }
}
