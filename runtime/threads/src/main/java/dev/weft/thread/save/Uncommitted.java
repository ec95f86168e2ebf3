package dev.weft.thread.save;

import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;

/** Breaks off a save that would take a transaction's writes along. */
final class Uncommitted extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient KeptHold hold;

    private Uncommitted(KeptHold hold) {
        super(null, null, false, false);
        this.hold = hold;
    }

    /** Comes before a call without the monitor saves the holder's changes with its own. */
    static void refuseIn(ResidentObject resident) {
        KeptHold hold = resident.kept();
        if (hold != null) {
            throw new Uncommitted(hold);
        }
    }

    /** Waits for the transaction's end, and fails the thread if it was undone. */
    void await(ThreadSegment segment, ResidentObject resident) {
        segment.awaitHoldOf(resident, () -> {
            if (resident.kept() != hold && !hold.isCommitted()) {
                segment.kill("it changed what a transaction had changed in " + resident.ref + ", and that was undone");
                segment.checkAlive();
            }
            return resident.kept() != hold;
        });
    }
}
