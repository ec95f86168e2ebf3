package dev.weft.thread;

import dev.weft.membership.View;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.deadline.Heartbeats;
import dev.weft.thread.deadline.Vouchers;
import dev.weft.thread.fencing.Failovers;
import dev.weft.thread.fencing.Fencing;
import dev.weft.thread.interrupt.Interrupts;
import dev.weft.thread.lifecycle.Joins;
import dev.weft.thread.move.Moves;
import dev.weft.thread.records.MemberRecords;
import dev.weft.thread.resident.BackupExports;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.thread.submission.Submissions;

/** Passes each change of the view, or of this member's lease, to the parts that it concerns, in order. */
record MemberEvents(
        LocalMember local,
        ThreadSegments segments,
        MemberRecords sets,
        Loans loans,
        Interrupts interrupts,
        Joins joins,
        BackupExports exports,
        Vouchers vouchers,
        Heartbeats heartbeats,
        Fencing fencing,
        Failovers failovers,
        Submissions submissions,
        Moves moves,
        Ticks ticks) {

    void viewChanged(View before, View now) {
        sets.viewChanged();
        segments.unlisted.listAll(); // they were let in by the last view
        ticks.keepTicking();
        interrupts.viewChanged(now);
        heartbeats.viewChanged();
        failovers.viewChanged(before.shards(), now.shards());
        fencing.viewChanged(now);
        loans.viewChanged();
        moves.viewChanged();
        exports.viewChanged();
        joins.viewChanged();
        submissions.viewChanged(before, now);
        local.wakeStalled();
    }

    void horizonMoved() {
        sets.horizonMoved();
    }

    void fencesNoticed() {
        fencing.fencesNoticed();
        joins.fencesNoticed();
    }

    void leaseRegained() {
        local.wakeStalled();
    }

    void expel(String reason) {
        local.expel(reason);
        fencing.expelled(reason);
        moves.expelled(reason);
        vouchers.forgetDead();
        interrupts.expelled(reason);
        joins.expelled(reason);
        submissions.expelled(reason);
        exports.expelled();
        local.wakeStalled();
    }
}
