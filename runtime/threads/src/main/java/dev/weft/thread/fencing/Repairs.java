package dev.weft.thread.fencing;

import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.causality.SaveTracker;
import dev.weft.thread.change.History;
import dev.weft.thread.message.Deps;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;

/** Takes an object back to its last version that depends on no lost record; see {@link Causality}. */
public final class Repairs {
    private final LocalMember local;
    private final SaveTracker saveTracker;
    private final Causality causality;
    private final ResidentObjects residents;
    private final ShardWriter writer;
    private final Loans loans;
    private final Rollbacks rollbacks;

    public Repairs(
            LocalMember local,
            SaveTracker saveTracker,
            Causality causality,
            ResidentObjects residents,
            ShardWriter writer,
            Loans loans,
            Rollbacks rollbacks) {
        this.local = local;
        this.writer = writer;
        this.loans = loans;
        this.saveTracker = saveTracker;
        this.causality = causality;
        this.residents = residents;
        this.rollbacks = rollbacks;
    }

    /** If the object has seen a lost record: fails the threads that saw it too, and undoes the void versions. */
    public void repair(ResidentObject resident) {
        if (resident.runningDeps().any(saveTracker.lost)) {
            resident.dependOn(resident.runningDeps());
            resident.setRunningDeps(
                    resident.runningDeps().filter((shard, stamp) -> !saveTracker.lost.keeps(shard, stamp)));
        }
        if (resident.isRepairing() || !resident.deps().any(saveTracker.lost)) {
            return;
        }
        resident.beginRepair();
        residents.use(resident);
        for (ThreadSegment occupant : resident.occupants()) {
            if (occupant.activeIn() == resident) {
                occupant.dependOn(resident.deps());
            }
            causality.killIfVoid(occupant);
        }
        Deps[] undone = {Deps.NONE};
        Runnable first = () -> {
            undone[0] = resident.deps().filter(saveTracker.lost);
            if (resident.loan().isBorrowed() && undone[0].any((shard, _) -> shard == resident.shard)) {
                // No patch undoes the object's own record, so only its primary knows the state.
                residents.discard(
                        resident, "a write to " + resident.ref + " was lost when the node of its shard failed");
            }
            if (resident.history() != null) {
                dropVoidVersions(resident, resident.history());
            }
            // A living holder's fields would stay as they are, and its release would save what is void in them.
            if (resident.holder() != null && !resident.holdIsVoid() && resident.unreleased() != 0) {
                resident.holder().kill("it held " + resident.ref + " when writes there were undone");
            }
        };
        rollbacks.undo(resident, () -> Frame.ALL_FIELDS, first, _ -> {
            resident.setDeps(resident.deps().beyond(undone[0]));
            resident.endRepair();
            resident.wakeSleepers();
            residents.leave(resident);
        });
    }

    /**
     * An accepted loss of the other shard would make the void versions count again. So the undoing is a record of its own,
     * on which all who see it depend.
     */
    private void dropVoidVersions(ResidentObject resident, History history) {
        History kept = history.without(saveTracker.lost);
        resident.setHistory(kept);
        if (kept.versions().length == history.versions().length || resident.isDiscarded()) {
            return;
        }
        if (resident.loan().isBorrowed()) {
            loans.write(resident);
        } else if (local.serves(resident.shard)) {
            causality.saw(resident, writer.write(resident.shard, resident.ref, kept.encode()));
        }
    }
}
