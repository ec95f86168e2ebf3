package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.Deletion;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameTasks;
import dev.weft.values.Values;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the changes to a body since its own code deleted its object: by the marks, by the write barrier, and by comparing. */
final class DeletedBody implements Deletion {
    private final Identity identity;
    private final Values values;

    /** Null if it could not be saved at the deletion, which is a way to be rid of such a state. */
    private final byte @Nullable [] state;

    /** Whether the application's code has set a timer since. */
    boolean hasSetATimer;

    DeletedBody(Identity identity, Values values) {
        this.identity = identity;
        this.values = values;
        this.state = maybeSave(values, Objects.requireNonNull(identity.body()));
    }

    private static byte @Nullable [] maybeSave(Values values, Object body) {
        try {
            return values.save(body);
        } catch (RefusedError _) {
            return null;
        }
    }

    @Override
    public void refuseChanges(Frame frame, long fields) {
        long changed = ((frame.written | Parts.changedSinceDeletion(identity)) & fields)
                | (state == null
                        ? 0
                        : values.compare(frame.body(), state, () -> {}).differing(fields));
        if (changed != 0) {
            frame.refuseResult();
            String why = identity.ref + " was deleted by its own method, which then changed "
                    + values.fieldNames(frame.body(), changed)
                    + ". That change would be lost. Delete the object last, or"
                    + " change the new one that Weft.get gives.";
            FrameTasks.lose(frame, why);
            throw new RefusedError(why);
        }
    }
}
