package dev.weft.thread.save;

import dev.weft.RefusedError;
import dev.weft.model.StateDiff;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.change.SharedHold;
import dev.weft.thread.save.DeadWrites.Marks;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.Snapshots;
import dev.weft.thread.state.ThreadSegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Saves the {@link DeadWrites}, before a living frame may tell of them or else once their threads are fenced.
 * They become nobody else's changes. A field that the holder has
 * changed is left to its hold, and one that cannot be saved is left to the undoing.
 */
public final class KeptWrites {
    private final LocalMember local;
    private final Application app;
    private final Saves saves;
    private final Restorer restorer;

    public KeptWrites(LocalMember local, Application app, Saves saves, Restorer restorer) {
        this.local = local;
        this.app = app;
        this.saves = saves;
        this.restorer = restorer;
    }

    /** Comes before the frame's own thread may tell of what it has read. */
    void saveIfSeenBy(Frame reader) {
        ResidentObject resident = reader.resident;
        if (!restorer.deadWrites.mayBeIn(resident) || isInUpdate(reader)) {
            return;
        }
        ForDead save = new ForDead();
        try (var _ = local.loop.lock()) {
            save.marks = restorer.deadWrites.seenBy(reader);
        }
        save.run(reader.segment, resident);
    }

    /** A save would wait for the update, which waits for the frame. */
    static boolean isInUpdate(Frame reader) {
        for (Frame frame = reader;
                frame != null;
                frame = frame.tasks().parent() != null ? frame.tasks().parent() : frame.outer) {
            if (frame.resident == reader.resident && ContainerUpdates.isMidway(frame)) {
                return true;
            }
        }
        return false;
    }

    /** Once a new holder has marked a field, a change in it would pass for that holder's. */
    void saveBeforeHold(ThreadSegment holder, ResidentObject resident) {
        if (restorer.deadWrites.mayBeIn(resident)) {
            ForDead save = new ForDead();
            try (var _ = local.loop.lock()) {
                save.marks = restorer.deadWrites.passedOn(resident);
            }
            save.run(holder, resident);
        }
    }

    /** For an undoer: saves these fields of fenced calls, and takes back those that cannot be saved. */
    public void saveOrUndo(ThreadSegment undoer, ResidentObject resident, long fields) {
        ForDead save = new ForDead();
        try (var _ = local.loop.lock()) {
            save.marks = restorer.deadWrites.passedOn(resident);
        }
        save.run(undoer, resident);
        if ((fields & save.unsavable) != 0) {
            restorer.rollBack(undoer, resident, () -> withoutLiving(resident, fields & save.unsavable));
        }
    }

    /** No monitor kept living threads out of these fields, and putting one back would undo their writes too. */
    private long withoutLiving(ResidentObject resident, long fields) {
        try (var _ = local.loop.lock()) {
            return fields & ~resident.frames.marksOfLiving();
        }
    }

    private final class ForDead implements Saves.Kind {
        Marks marks = Marks.NONE;
        long unsavable;

        void run(ThreadSegment saver, ResidentObject resident) {
            if (marks.fields() == 0 || resident.isDiscarded() || !resident.maySave(saver)) {
                return;
            }
            try {
                saves.save(saver, resident, this);
            } catch (RefusedError | RuntimeException e) {
                unsavable = marks.fields(); // the dead calls would have been refused too, and the saver is not at fault
            }
            try (var _ = local.loop.lock()) {
                Causality.exchangeDepsOnExit(saver, resident);
            }
        }

        @Override
        public byte[] encode(ThreadSegment saver, ResidentObject resident) {
            byte[] last = Objects.requireNonNull(resident.state());
            if (resident.isDeletedInHold() || resident.isDiscarded()) {
                return last;
            }
            Snapshots.freeze(saver, resident);
            ContainerUpdates.requireReadable(resident);
            StateDiff diff = app.encoding().compare(Objects.requireNonNull(resident.body()), last);
            long differing = diff.differing(marks.fields());
            if (differing == 0) {
                return last;
            }
            UnsavedChanges changes = new UnsavedChanges(resident, diff);
            long holders = changes.ofHolder();
            var own = new UnsavedChanges.Unsaved(List.of(), diff.sharing(differing & ~holders), Map.of(), false);
            long fields = diff.sharing(changes.withNeighbours(own).all()) & ~holders;
            unsavable = 0;
            diff.checksums(fields).forEach((bit, sum) -> unsavable |= sum == 0 ? 1L << bit : 0);
            unsavable = diff.sharing(unsavable);
            fields &= ~unsavable;
            Map<Integer, @Nullable Object> values = plainValues(resident, marks.unread() & holders);
            if (fields == 0 && values.isEmpty()) {
                return last;
            }
            ContainerUpdates.requireWhole(resident, diff, fields);
            return diff.save(fields, values);
        }

        /** What calls have given these fields during the hold, if it can have nothing of the holder's in it. */
        private Map<Integer, @Nullable Object> plainValues(ResidentObject resident, long fields) {
            SharedHold hold = resident.sharedHold();
            Map<Integer, @Nullable Object> values = new HashMap<>();
            if (hold != null) {
                values.putAll(hold.valuesOf(fields));
                values.values().removeIf(value -> !app.encoding().isPlain(value));
            }
            return values;
        }

        @Override
        public void refused(ThreadSegment saver, ResidentObject resident) {}
    }
}
