package dev.weft.thread.save;

import dev.weft.thread.jvm.WriteBarrier;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What dead calls may have written without the monitor, from their deaths until that is undone. They cannot save, yet their
 * private locks pass on at once. So a write that a living frame may have seen that way is saved; see {@link KeptWrites}. With
 * no such lock, a reader was never sure that a write was saved. Guarded by the loop lock.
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
            return dead.isInHold() || dead.isUndone() || dead.isInDeletedBody()
                    ? this
                    : new Marks(fields | dead.touched() | dead.saving(), unread | (dead.written & ~dead.read));
        }
    }

    private static final class InObject {
        /** The dead frames that are still there. */
        final Set<Frame> frames = new HashSet<>();

        /** How many have left with marks that are yet to be undone. */
        int pending;

        /** The marks of those that have left. */
        Marks left = Marks.NONE;
    }

    private final Map<ResidentObject, InObject> byObject = new ConcurrentHashMap<>();

    /** Needs no lock. */
    boolean mayBeIn(ResidentObject resident) {
        return !byObject.isEmpty() && byObject.containsKey(resident);
    }

    public void died(ThreadSegment segment) {
        for (Frame frame = segment.frame(); frame != null; frame = frame.outer) {
            InObject known = in(frame.resident);
            known.frames.add(frame);
            if (segment.thread() != null) {
                frame.armed = segment.thread();
                WriteBarrier.arm(frame.armed);
            }
            frame.resident.hasDeadFrames = true;
        }
    }

    /** The dead frame leaves marks. {@link #settled} follows. */
    public void leftDirty(Frame frame) {
        InObject known = in(frame.resident);
        known.pending++;
        known.left = known.left.with(frame);
    }

    /** The dead frame leaves its object. */
    public void left(Frame frame) {
        InObject known = in(frame.resident);
        known.frames.remove(frame);
        if (frame.armed != null) {
            WriteBarrier.disarm(frame.armed);
        }
        if (known.frames.isEmpty()) {
            frame.resident.hasDeadFrames = false;
            frame.resident.sinceDeath.set(0);
        }
        forgetIfOver(frame.resident);
    }

    /** One frame's marks are undone, or saved. */
    public void settled(ResidentObject resident) {
        in(resident).pending--;
        forgetIfOver(resident);
    }

    /** The marks of all dead calls in the frame's object, if it may have seen one of those fields by way of a private lock. */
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
        if (reader.isDead() || reader.isUndone() || reader.isInDeletedBody()) {
            return 0;
        }
        return reader.isInHold() ? Frame.ALL_FIELDS : reader.touched() | reader.glanced | reader.read;
    }

    private InObject in(ResidentObject resident) {
        return byObject.computeIfAbsent(resident, _ -> new InObject());
    }

    private void forgetIfOver(ResidentObject resident) {
        byObject.computeIfPresent(resident, (_, known) -> known.pending == 0 && known.frames.isEmpty() ? null : known);
    }
}
