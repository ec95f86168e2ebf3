package dev.weft.sim.fault;

import static dev.weft.sim.world.Timeline.SECOND;

import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.load.Workload;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.Return;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.thread.transaction.TransactionMessages;
import dev.weft.wire.Writable;

/** Faults meet each step of a transaction: its calls and returns, the word of its decision, and its end. */
public final class CommitScripts {
    private static final int SECONDS = 20;

    private final Faults faults;
    private final Workload workload;
    private final MessageFaults strikes;

    CommitScripts(Cluster cluster, Faults faults, Workload workload) {
        this.faults = faults;
        this.workload = workload;
        strikes = new MessageFaults(cluster, faults, this::isAStep);
    }

    public void faultsMeetCommits() {
        workload.stop();
        // A decision can then be lost, though an owner has heard of it.
        strikes.cutShortAt(TransactionMessages.Decided.class::isInstance);
        strikes.strikeFor(SECONDS * SECOND);
        for (int second = 0; second < SECONDS; second += 2) {
            faults.after(second * SECOND, () -> workload.burst(SECOND / 50));
        }
    }

    private boolean isAStep(Writable message) {
        String family = MessageFaults.familyOf(message);
        ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
        if (segment != null
                && segment.transaction() != null
                && (message instanceof Call || message instanceof Return)) {
            strikes.met(segment);
            return true;
        }
        return family.equals("TransactionMessages") && !(message instanceof TransactionMessages.Settled);
    }
}
