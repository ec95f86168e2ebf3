package dev.weft.thread.save;

import dev.weft.model.Draft;
import dev.weft.model.PatchedState;
import dev.weft.store.delta.Patch;
import dev.weft.thread.change.Intent;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.wire.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A write that changes only the first byte of a stored state, and what follows that state. An intent leaves the rest in place too, so
 * the same steps fit whether the key holds the state or an intent.
 *
 * @param intent null if the patch is appended for good
 */
record PatchWrite(
        PatchedState before, Draft patch, @Nullable Intent intent) {
    private static final Draft NOTHING = () -> Bytes.NONE;

    /** Null unless the intent has a patch. */
    static @Nullable PatchWrite maybeSettling(ResidentObject resident, Intent intent, boolean commits) {
        Draft patch = intent.patch();
        return patch == null || !resident.isStoredAsWritten()
                ? null
                : new PatchWrite(resident.patchedState(), commits ? patch : NOTHING, null);
    }

    boolean isEmpty() {
        return patch.state().length == 0;
    }

    /** Whether the object's state is still the one that the patch was made for. */
    boolean fits(ResidentObject resident) {
        return resident.isStoredAsWritten() && resident.hasState(before);
    }

    /** What turns the stored value into the next. */
    byte[] steps() {
        return intent != null
                ? Patch.ofEnds(Intent.FIRST_BYTE, before.length(), StoredValue.of(intent.endAfterState()))
                : Patch.ofEnds(before.firstByteWith(patch.state()), before.length(), StoredValue.of(patch.state()));
    }

    /** Under the lock. */
    void written(ResidentObject resident) {
        KeptHold hold = resident.kept();
        if (intent == null) {
            if (!isEmpty()) {
                resident.frames.countSave();
                resident.setPatchedState(before.with(patch.state()));
            }
            patch.adopt();
        }
        if (hold != null) {
            hold.wrote(intent, null);
        }
    }
}
