package dev.weft.thread.save;

import dev.weft.model.Draft;
import dev.weft.model.PatchedState;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.Intent;
import dev.weft.thread.resident.Growth;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.Snapshots;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.Transaction;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Saves a large plain object by appending a patch to its stored state. Only its holder changes it, so no thread is stopped. Each method
 * returns false, with nothing written, where a whole save must be made. See {@code docs/internals/patches.md}.
 */
final class Patches {
    private final LocalMember local;
    private final Application app;
    private final Saves saves;

    Patches(LocalMember local, Application app, Saves saves) {
        this.local = local;
        this.app = app;
        this.saves = saves;
    }

    /** Whether the object may have patches at all. */
    static boolean mayServe(ResidentObject resident) {
        return resident.stateLength() >= PatchedState.LEAST_BYTES && resident.isPlain();
    }

    /** Null if only a whole save will do, as where the patch has no room, since a whole state may be shorter. */
    private @Nullable PatchWrite maybeWrite(ResidentObject resident) {
        Object body = resident.body();
        if (body == null || !resident.isStoredAsWritten()) {
            return null;
        }
        PatchedState before = resident.patchedState();
        Draft patch = app.encoding().maybePatch(body, before);
        return patch == null || !Growth.hasRoom(local, resident.ref, resident.shard, patch.state().length)
                ? null
                : new PatchWrite(before, patch, null);
    }

    /** The holder leaves the monitor, or waits. */
    boolean tryToRelease(ThreadSegment holder, ResidentObject resident) {
        Frame frame = holder.frame();
        boolean isAlone = resident.hasOnlyItsHold()
                && !holder.isInsideLoad()
                && (frame == null || frame.resident != resident || frame.hasOnlyMarks());
        PatchWrite write = isAlone ? maybeWrite(resident) : null;
        if (write == null) {
            return false;
        }
        Release release = new Release(holder, resident, write);
        holder.await(release);
        return release.isSaved;
    }

    /** A step. An object that is still plain has been so all the while, so nobody else has changed it since the patch was made. */
    private final class Release implements BooleanSupplier {
        private final ThreadSegment holder;
        private final ResidentObject resident;
        private final PatchWrite write;
        private final @Nullable BooleanSupplier step;
        boolean isSaved;

        Release(ThreadSegment holder, ResidentObject resident, PatchWrite write) {
            this.holder = holder;
            this.resident = resident;
            this.write = write;
            step = write.isEmpty() ? null : saves.writing(holder, resident, write);
        }

        @Override
        public boolean getAsBoolean() {
            if (resident.holder() != holder
                    || !resident.isPlain()
                    || !resident.hasOnlyItsHold()
                    || !write.fits(resident)) {
                return true;
            }
            if (step == null) {
                resident.frames.countSave(); // a part may have passed through a field, and left it as it was
                write.patch().adopt();
            } else if (!step.getAsBoolean()) {
                return false;
            }
            resident.holdSaved();
            isSaved = true;
            return true;
        }
    }

    /** For a transaction that is the object's saver. Its patch is of all that it has changed so far, and is adopted if it commits. */
    boolean tryToPrepare(ThreadSegment holder, ResidentObject resident, KeptHold hold) {
        Intent last = hold.intent();
        PatchWrite write = isUndisturbed(resident) ? maybeWrite(resident) : null;
        if (write == null || !isUndisturbed(resident)) {
            return false;
        }
        Snapshots.thaw(resident);
        hold.markPatched();
        if (last == null && write.isEmpty()) {
            write.patch().adopt();
            return true;
        }
        Transaction transaction = Objects.requireNonNull(holder.transaction());
        transaction.countBytes(resident.ref, write.patch().state().length - (last == null ? 0 : last.weight()));
        if (last == null) {
            transaction.addChanged(resident);
        }
        Intent next = new Intent(transaction.decision(holder), write.before(), write.patch());
        Draft lastPatch = last == null ? null : last.patch();
        if (lastPatch != null && Arrays.equals(lastPatch.state(), write.patch().state())) {
            try (var _ = local.loop.lock()) {
                hold.wrote(next, null);
            }
        } else {
            holder.await(saves.writing(holder, resident, new PatchWrite(write.before(), write.patch(), next)));
        }
        return true;
    }

    private boolean isUndisturbed(ResidentObject resident) {
        try (var _ = local.loop.lock()) {
            return resident.isPlain()
                    && resident.maker() == null
                    && !resident.isDeletedInHold()
                    && !resident.hasTakeBacks()
                    && resident.ofRefusedResults() == 0
                    && !resident.frames.anyWatchedOrUnsaved();
        }
    }
}
