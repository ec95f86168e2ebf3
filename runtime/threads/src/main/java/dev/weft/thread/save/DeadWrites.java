package dev.weft.thread.save;

import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameFailure;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What dead calls may have written without the monitor, from their deaths until that is saved. They cannot save, yet their
 * writes stay, and their private locks pass on at once. So others save for them; see {@link KeptWrites}. Guarded by the
 * loop lock.
 */
public final class DeadWrites {
    /**
     * Marks, so the fields need not have changed.
     *
     * @param unread those that were assigned without being read
     */
    record Marks(long fields, long unread) {
        static final Marks NONE = new Marks(0, 0);

        /** A hold's writes go with that hold. */
        Marks with(Frame dead) {
            return dead.savesForItself()
                    ? new Marks(fields | FrameFailure.leftUnsaved(dead), unread | (dead.written & ~dead.read))
                    : this;
        }
    }

    private static final class InObject {
        /** The dead frames that are still there. */
        final Set<Frame> frames = new HashSet<>();

        /** How many have left with marks that are yet to be saved. */
        int pending;

        /** The marks of those that have left. */
        Marks left = Marks.NONE;
    }

    private final Map<ResidentObject, InObject> byObject = new ConcurrentHashMap<>();

    private final LateChanges late;

    DeadWrites(LateChanges late) {
        this.late = late;
    }

    /** Needs no lock. */
    boolean mayBeIn(ResidentObject resident) {
        return !byObject.isEmpty() && byObject.containsKey(resident);
    }

    public void died(ThreadSegment segment) {
        boolean mayWrite = !Objects.requireNonNull(segment.death()).wasDormant;
        if (mayWrite) {
            late.suspect(segment);
        }
        for (Frame frame = segment.frame(); frame != null; frame = frame.outer) {
            if (mayWrite) {
                in(frame.resident).frames.add(frame);
            }
            FrameFailure.died(frame);
        }
    }

    /** The dead frame leaves marks. {@link #settled} follows. */
    public void leftDirty(Frame frame) {
        InObject known = in(frame.resident);
        known.pending++;
        known.left = known.left.with(frame);
    }

    /** A frame leaves an object in which a call has failed, or may have. */
    public void left(Frame frame) {
        late.forget(frame);
        InObject known = byObject.get(frame.resident);
        if (known != null) {
            known.frames.remove(frame);
        }
        forgetIfOver(frame.resident);
    }

    /** One frame's marks are saved, or undone if they cannot be. */
    public void settled(ResidentObject resident) {
        in(resident).pending--;
        forgetIfOver(resident);
    }

    /** The marks of all dead calls in the frame's object, if it may have seen one of those fields. */
    Marks seenBy(Frame reader) {
        Marks marks = passedOn(reader.resident);
        return (looks(reader) & marks.fields) != 0 ? marks : Marks.NONE;
    }

    /** The same, whether they have been seen or not. */
    Marks passedOn(ResidentObject resident) {
        InObject known = byObject.get(resident);
        if (known == null) {
            return Marks.NONE;
        }
        Marks marks = known.left;
        for (Frame frame : resident.frames.unsettled()) {
            marks = frame.isDead() ? marks.with(frame) : marks;
        }
        return marks;
    }

    /** A method that has the monitor marks no read of a plain value, so it may have seen any. */
    private static long looks(Frame reader) {
        if (reader.isDead() || reader.tasks().isUndone() || reader.isInDeletedBody()) {
            return 0;
        }
        return reader.isInHold() ? Frame.ALL_FIELDS : reader.touched() | reader.readOnly | reader.read;
    }

    private InObject in(ResidentObject resident) {
        return byObject.computeIfAbsent(resident, _ -> new InObject());
    }

    private void forgetIfOver(ResidentObject resident) {
        byObject.computeIfPresent(resident, (_, known) -> known.pending == 0 && known.frames.isEmpty() ? null : known);
    }
}
