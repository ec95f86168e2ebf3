package dev.weft.thread.save;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.model.StateDiff;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.SharedHold;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameFailure;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.Snapshots;
import dev.weft.thread.state.ThreadSegment;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Keeps what a failed holder's handlers write outside its block to take back the call's earlier writes, as when they clear a flag.
 * Local variables carry the hold's work out of the block, so any other write goes with the hold. A field is kept only if the call
 * had changed it before, the hold has not, and no other thread has since the failure.
 */
public final class HandlersWrites {
    private final LocalMember local;
    private final Application app;
    private final Saves saves;

    HandlersWrites(LocalMember local, Application app, Saves saves) {
        this.local = local;
        this.app = app;
        this.saves = saves;
    }

    /** For a dead thread that has left its outermost block on its innermost frame's object, and so releases nothing. */
    public void leftBlock(Frame frame) {
        ResidentObject resident = frame.resident;
        byte[] state = resident.state();
        long fields = frame.savedEarlier();
        try (var _ = local.loop.lock()) {
            if (state == null || resident.holder() != frame.segment || frame.isInDeletedBody() || isReentry(frame)) {
                return;
            }
        }
        if (fields != 0) {
            FrameFailure.setApartFromHold(frame, unchanged(frame, state, fields));
        }
    }

    private static boolean isReentry(Frame frame) {
        for (Frame outer = frame.outer; outer != null; outer = outer.outer) {
            if (outer.resident == frame.resident) {
                return true;
            }
        }
        return false;
    }

    /** The marks cannot tell, since a holder that has had a part before its block has marked every field. */
    private long unchanged(Frame frame, byte[] state, long fields) {
        try {
            return fields & ~app.encoding().compare(frame.body(), state).differing(fields);
        } catch (RuntimeException | RefusedError | ThreadFailedError _) {
            return 0; // a dead thread can neither stop the others nor call a key
        }
    }

    /** Under the lock: the frame leaves, and is still suspected. */
    public void leaving(Frame frame) {
        long fields = frame.failure().apartFromHold() & frame.fresh();
        if (fields != 0
                && frame.resident.holder() == frame.segment
                && !frame.failure().wasCutShort()) {
            Objects.requireNonNull(frame.resident.shareHold())
                    .setByHandlers(fields & ~saves.restorer.lateChanges.changedByOthers(frame));
        }
    }

    /** For the undoer that has taken the hold over, before it undoes that. */
    public void save(ThreadSegment undoer, ResidentObject resident) {
        SharedHold hold = resident.sharedHold();
        if (hold == null
                || hold.byHandlers() == 0
                || resident.tasks() != null
                || resident.isDeletedInHold()
                || !resident.maySave(undoer)) {
            return;
        }
        try {
            saves.saveOrGiveUp(undoer, resident, new Apart(hold.byHandlers()));
        } catch (RefusedError | RuntimeException _) {
            // What cannot be saved is undone with the hold.
        }
    }

    /** Saves these fields, unless a part or a running call's change ties them to others. */
    private final class Apart implements Saves.Kind {
        private final long fields;

        Apart(long fields) {
            this.fields = fields;
        }

        @Override
        public byte[] encode(ThreadSegment saver, ResidentObject resident) {
            byte[] last = Objects.requireNonNull(resident.state());
            Snapshots.freeze(saver, resident);
            ContainerUpdates.requireReadable(resident);
            StateDiff diff = app.encoding().compare(Objects.requireNonNull(resident.body()), last);
            var own = new UnsavedChanges.Unsaved(List.of(), diff.sharing(fields), Map.of(), false);
            if (new UnsavedChanges(resident, diff).withNeighbours(own).all() != fields) {
                return last;
            }
            ContainerUpdates.requireWhole(resident, diff, fields);
            return diff.save(fields, Map.of());
        }

        @Override
        public void refused(ThreadSegment saver, ResidentObject resident) {}
    }
}
