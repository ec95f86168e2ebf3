package dev.weft.thread;

import dev.weft.thread.base.LocalMember;
import dev.weft.thread.fencing.Fencing;
import dev.weft.thread.interrupt.Interrupts;
import dev.weft.thread.lifecycle.Forks;
import dev.weft.thread.lifecycle.Joins;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.submission.Submissions;

/**
 * The parts of one incarnation through which a thread starts, joins and interrupts others. The last two say which unsaved
 * records it has seen, since an interrupt passes those on.
 */
record ThreadParts(
        LocalMember local,
        Origin origin,
        Joins joins,
        Interrupts interrupts,
        Fencing fencing,
        Forks forks,
        Submissions submissions,
        Loans loans,
        RecordSets sets) {

    /** Those of the segment's own incarnation, which may be over. */
    static ThreadParts of(ThreadSegment segment) {
        return Wiring.threadPartsOf(segment);
    }
}
