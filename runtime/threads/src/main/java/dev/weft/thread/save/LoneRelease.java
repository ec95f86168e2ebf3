package dev.weft.thread.save;

import dev.weft.RefusedError;
import dev.weft.model.Draft;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.resident.Growth;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The release of a holder that is alone in its object, as nearly all are. It stops nobody, and takes one step where a saver takes
 * three. The holder encodes a {@link Draft} first, and then checks under the lock that it was alone all the while.
 *
 * <p>Invariant: a thread can change the body only while it is active in the object or is its saver, and it ends either under the
 * lock with a {@linkplain ResidentObject#stirs stir}. So if there is no such thread at the check, and has been no stir since before the
 * encoding, the draft is what a saver would have encoded. In a plain object the others only read, and so do not count.
 */
final class LoneRelease implements BooleanSupplier {
    private final ThreadSegment holder;
    private final ResidentObject resident;
    private final int stirs;
    private final Draft draft;

    /** Null if the state is as it was. */
    private final @Nullable BooleanSupplier write;

    private boolean isSaved;

    private LoneRelease(
            Saves saves, ThreadSegment holder, ResidentObject resident, int stirs, Draft draft, byte[] last) {
        this.holder = holder;
        this.resident = resident;
        this.stirs = stirs;
        this.draft = draft;
        write = Arrays.equals(draft.state(), last) ? null : saves.writing(holder, resident, draft.state());
    }

    /** False, with nothing changed, if the holder must become the object's saver. That also gives each refusal. */
    static boolean tryToSave(
            Saves saves, LocalMember local, Application app, ThreadSegment holder, ResidentObject resident) {
        int stirs = resident.stirs();
        Object body = resident.body();
        byte[] last = resident.state();
        Draft draft = body == null || last == null || !isAlone(holder, resident)
                ? null
                : app.encoding().maybeDraft(body, last, null);
        if (last == null || draft == null) {
            return false;
        }
        try {
            Growth.requireRoom(local, resident, draft.state());
        } catch (RefusedError _) {
            return false;
        }
        LoneRelease release = new LoneRelease(saves, holder, resident, stirs, draft, last);
        holder.await(release);
        return release.isSaved;
    }

    /** Whether the hold has only its own changes to save, and nobody else may be making any. Exact under the lock. */
    private static boolean isAlone(ThreadSegment holder, ResidentObject resident) {
        ThreadSegment active = resident.frames.active();
        Frame frame = holder.frame();
        return resident.holder() == holder
                && (resident.isPlain() || active == null || (active == holder && holder.nextActive() == null))
                && resident.hasOnlyItsHold()
                && !holder.isInsideLoad()
                && (frame == null || frame.hasOnlyMarks());
    }

    @Override
    public boolean getAsBoolean() {
        if (resident.stirs() != stirs || !isAlone(holder, resident)) {
            return true;
        }
        if (write == null) {
            resident.frames.countSave(); // a part may have passed through a field, and left it as it was
        } else if (!write.getAsBoolean()) {
            return false;
        }
        draft.adopt();
        resident.holdSaved();
        isSaved = true;
        return true;
    }
}
