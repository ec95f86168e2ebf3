package dev.weft.thread;

import dev.weft.thread.call.Calls;
import dev.weft.thread.call.SynchronizedBlocks;
import dev.weft.thread.call.TaskCalls;
import dev.weft.thread.call.TaskFrames;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.fencing.Fencing;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.save.UnlockedWrites;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.transaction.LastCalls;
import dev.weft.thread.transaction.Transactions;

/** The parts of one incarnation through which a thread uses objects. */
record CallParts(
        Calls calls,
        TaskCalls taskCalls,
        TaskFrames taskFrames,
        SynchronizedBlocks blocks,
        WakeUps wakeUps,
        UnlockedWrites unlocked,
        Causality causality,
        ResidentObjects residents,
        Fencing fencing,
        Transactions transactions,
        LastCalls lastCalls) {

    /** Those of the segment's own incarnation, which may be over. */
    static CallParts of(ThreadSegment segment) {
        return Wiring.callPartsOf(segment);
    }
}
