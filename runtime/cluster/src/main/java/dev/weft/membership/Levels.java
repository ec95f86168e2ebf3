package dev.weft.membership;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/**
 * The levels that one build of Weft can speak. A level fixes every message and stored format. A build reads all of its levels at any time,
 * and writes only the one that the controllers have agreed on. That rises only once every process can speak the new one, and never falls.
 */
public record Levels(int oldest, int newest) implements Writable {
    /** The level of a cluster that was made before there were any. */
    public static final int FIRST = 1;

    /** A release that changes a message or a stored format raises the newest, and keeps speaking the last release's. */
    public static final Levels OWN = new Levels(3, 3);

    public boolean has(int level) {
        return oldest <= level && level <= newest;
    }

    /** Why a process of this build cannot be in a cluster at that level, which it lacks. */
    public String refusal(int level) {
        return "the cluster speaks level " + level + ", and this Weft "
                + (oldest == newest ? "only " + newest : oldest + " to " + newest)
                + (level > newest
                        ? ": an upgrade has been finalized, so run the later release"
                        : ": stop the whole cluster and start it on this release, or roll in the releases in between");
    }

    public static Levels read(In in) {
        return new Levels(in.count(), in.count());
    }

    @Override
    public void write(Out out) {
        out.varint(oldest).varint(newest);
    }
}
