package dev.weft.thread.transaction;

import dev.weft.thread.api.Application;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.Objects;

/**
 * Sees that an undone transaction leaves none of the application's own locks locked. Who holds one is not state, so putting the state back
 * would not free it. A semaphore's permits are state, and need nothing here.
 */
public final class PrivateLocks {
    private final Application app;
    private final ResidentObjects residents;

    public PrivateLocks(Application app, ResidentObjects residents) {
        this.app = app;
        this.residents = residents;
    }

    /** The transaction's outermost operation on the object begins. */
    void enter(ThreadSegment segment, ResidentObject resident, KeptHold hold) {
        Object body = resident.body();
        hold.noteLocks(
                body == null ? 0 : app.lifecycle().heldLocks(body, segment.id),
                body == null ? 0 : app.lifecycle().stampsOut(body));
    }

    /** That operation is over. A stamp has no owner, so it may be another call's, and cannot be refused. */
    void leave(ThreadSegment segment, ResidentObject resident, KeptHold hold) {
        Object body = resident.body();
        if (body == null) {
            return;
        }
        if (app.lifecycle().stampsOut(body) > hold.stampsOnEntry()) {
            hold.markMayBeLeftLocked();
        }
        int kept = app.lifecycle().heldLocks(body, segment.id) - hold.locksOnEntry();
        if (kept <= 0 || segment.isDead()) {
            return;
        }
        Objects.requireNonNull(segment.transaction())
                .doom(
                        "The transaction is undone, because its call on " + resident.ref
                                + " ended with a Lock still held. Unlock it in the same call: the transaction keeps the object's monitor anyway.");
        for (int i = 0; i < kept; i++) {
            if (!app.lifecycle().unlockNewest(body, segment.id)) {
                hold.markMayBeLeftLocked();
            }
        }
        try (var _ = segment.loop().lock()) {
            segment.ownLocks().count(-kept);
            if (segment.locks().held() <= 0) {
                residents.unpinAll(segment);
            }
        }
    }
}
