package dev.weft.sim.bank;

import dev.weft.model.Ref;
import dev.weft.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One submission's plan, and all that is known to have happened to it, on any member. */
final class Errand {
    static final int STEPS = 3;

    final String id;
    final Ref account;

    /** Its steps' results are so long, which may take pages. */
    final int resultBytes;

    /** The step after which its first attempt fails, if there is such a step. */
    final int failsAfter;

    /** Its last step waits until it is cancelled. */
    final boolean awaitsCancel;

    /** Only one node in three can read it. */
    final boolean isNew;

    /** The results of the steps that an attempt has gone on from. */
    final List<byte[]> finished = new ArrayList<>();

    boolean isAccepted;
    int attempts;
    int cancelsSent;
    int cancelsSeen;

    /** Once a cancel has returned, only the attempt that it met may yet show itself. */
    int mostAttempts = Integer.MAX_VALUE;

    /** What the first join has given. */
    @Nullable
    String outcome;

    Errand(int number, Ref account, Timeline timeline) {
        this.id = "errand-" + number;
        this.account = account;
        resultBytes = timeline.chance(0.3) ? 1_500 : 8;
        failsAfter = timeline.random.nextInt(3 * STEPS);
        awaitsCancel = timeline.chance(0.2);
        isNew = timeline.chance(0.15);
    }

    boolean isCancelled() {
        return mostAttempts != Integer.MAX_VALUE;
    }
}
