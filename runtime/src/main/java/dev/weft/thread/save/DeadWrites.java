package dev.weft.thread.save;

import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What dead calls may have written without the monitor, from their deaths until that is undone. They cannot save, yet their
 * private locks pass on at once. So a living frame that may have seen such a write takes it over, and it stays. Guarded by
 * the loop lock.
 */
public final class DeadWrites {
    private static final class InObject {
        /** The dead frames that are still there. */
        final Set<Frame> frames = new HashSet<>();

        /** How many have left with marks that are yet to be undone. */
        int pending;

        /** The marks of those that have left. */
        long left;
    }

    private final Map<ResidentObject, InObject> byObject = new ConcurrentHashMap<>();

    /** Needs no lock. */
    boolean mayBeIn(ResidentObject resident) {
        return !byObject.isEmpty() && byObject.containsKey(resident);
    }

    public void died(ThreadSegment segment) {
        for (Frame frame = segment.frame(); frame != null; frame = frame.outer) {
            in(frame.resident).frames.add(frame);
        }
    }

    /** The dead frame leaves marks. {@link #settled} follows. */
    public void leftDirty(Frame frame) {
        InObject known = in(frame.resident);
        known.pending++;
        known.left |= writesOf(frame);
    }

    /** The dead frame leaves its object. */
    public void left(Frame frame) {
        in(frame.resident).frames.remove(frame);
        forgetIfOver(frame.resident);
    }

    /** One frame's marks are undone, or taken over. */
    public void settled(ResidentObject resident) {
        in(resident).pending--;
        forgetIfOver(resident);
    }

    /** The fields are about to be undone. Returns those that must stay, since living frames have now taken them over. */
    public long handToReaders(ResidentObject resident, long fields) {
        long written = in(resident).left & fields;
        boolean seen = false;
        for (Frame frame : resident.frames.all()) {
            seen |= takeOver(frame, written);
        }
        return seen ? written : 0;
    }

    /** Comes before the frame's own thread may tell of what it has read. Returns whether it has taken anything over. */
    boolean handTo(Frame reader) {
        InObject known = byObject.get(reader.resident);
        if (known == null) {
            return false;
        }
        long written = known.left;
        for (Frame frame : reader.resident.frames.unsettled()) {
            written |= frame.isDead() ? writesOf(frame) : 0;
        }
        return takeOver(reader, written);
    }

    /** A hold's writes go with that hold. */
    private static long writesOf(Frame dead) {
        return dead.isInHold() || dead.isUndone() || dead.isInDeletedBody() ? 0 : dead.touched() | dead.saving();
    }

    /** A method that has the monitor marks no read of a plain value, so it may have seen any. */
    private static boolean takeOver(Frame reader, long written) {
        long seen = reader.isInHold() ? Frame.ALL_FIELDS : reader.touched() | reader.glanced | reader.read;
        if ((seen & written) == 0 || reader.isDead() || reader.isUndone() || reader.isInDeletedBody()) {
            return false;
        }
        if (reader.isInHold()) {
            reader.resident.addToHold(written);
        } else {
            reader.owe(written);
        }
        return true;
    }

    private InObject in(ResidentObject resident) {
        return byObject.computeIfAbsent(resident, _ -> new InObject());
    }

    private void forgetIfOver(ResidentObject resident) {
        byObject.computeIfPresent(resident, (_, known) -> known.pending == 0 && known.frames.isEmpty() ? null : known);
    }
}
