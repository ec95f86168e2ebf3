package dev.weft.thread.fencing;

import dev.weft.thread.causality.Causality;
import dev.weft.thread.causality.SaveTracker;
import dev.weft.thread.message.Deps;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;

/** Takes an object back to its last version that depends on no lost record; see {@link Causality}. */
public final class Repairs {
    private final SaveTracker saveTracker;
    private final Causality causality;
    private final ResidentObjects residents;
    private final Rollbacks rollbacks;

    public Repairs(SaveTracker saveTracker, Causality causality, ResidentObjects residents, Rollbacks rollbacks) {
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
        Runnable dropVoidVersions = () -> {
            undone[0] = resident.deps().filter(saveTracker.lost);
            if (resident.isBorrowed() && undone[0].any((shard, _) -> shard == resident.shard)) {
                // No patch undoes the object's own record, so only its primary knows the state.
                residents.discard(
                        resident, "a write to " + resident.ref + " was lost when the node of its shard failed");
            }
            if (resident.history() != null) {
                resident.setHistory(resident.history().without(saveTracker.lost));
            }
            // A living holder's fields would stay as they are, and its release would save what is void in them.
            if (resident.holder() != null && !resident.holdIsVoid() && resident.unreleased() != 0) {
                resident.holder().kill("it held " + resident.ref + " when writes there were undone");
            }
        };
        rollbacks.undo(resident, () -> Frame.ALL_FIELDS, dropVoidVersions, _ -> {
            resident.setDeps(resident.deps().beyond(undone[0]));
            resident.endRepair();
            resident.wakeSleepers();
            residents.leave(resident);
        });
    }
}
