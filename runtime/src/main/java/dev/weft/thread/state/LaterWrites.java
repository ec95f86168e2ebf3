package dev.weft.thread.state;

import dev.weft.thread.jvm.WriteBarrier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * Which fields of one object living frames have marked since each dead call in it died. Such a call may run on after its
 * caller has the error, so it reports its changes for as long as it is there. Guarded by the loop lock.
 */
public final class LaterWrites {
    /** Each with the number of its death. */
    private final Map<Frame, Long> dead = new HashMap<>();

    private long deaths;

    /** By bit number: how many had died when each field was last assigned, or marked in any way. */
    private final long[] assignedAt = new long[Long.SIZE];

    private final long[] markedAt = new long[Long.SIZE];

    void died(Frame call) {
        call.noteDeath();
        dead.put(call, ++deaths);
        WriteBarrier.arm(Objects.requireNonNull(call.segment.thread));
    }

    /** Returns whether any dead call is still there. */
    boolean left(Frame frame) {
        note(frame);
        if (dead.remove(frame) != null) {
            WriteBarrier.disarm(Objects.requireNonNull(frame.segment.thread));
        }
        return !dead.isEmpty();
    }

    /** The frame's marks are about to go. */
    void note(Frame frame) {
        for (long left = frame.isDead() ? 0 : frame.touched(); left != 0; left &= left - 1) {
            int bit = Long.numberOfTrailingZeros(left);
            markedAt[bit] = deaths;
            if ((frame.written & (1L << bit)) != 0) {
                assignedAt[bit] = deaths;
            }
        }
    }

    public long assignedSinceDeathOf(Frame call) {
        return since(call, assignedAt, frame -> frame.written);
    }

    public long markedSinceDeathOf(Frame call) {
        return since(call, markedAt, Frame::touched);
    }

    private long since(Frame call, long[] times, ToLongFunction<Frame> marks) {
        Long death = dead.get(call);
        if (death == null) {
            return 0;
        }
        long fields = 0;
        for (int bit = 0; bit < Long.SIZE; bit++) {
            fields |= times[bit] >= death ? 1L << bit : 0;
        }
        List<Frame> frames = call.resident.frames.unsettled();
        ThreadSegment holder = call.resident.holder;
        for (Frame frame = holder == null ? null : holder.frame; frame != null; frame = frame.outer) {
            frames.add(frame);
        }
        for (Frame frame : frames) {
            fields |= frame.resident == call.resident && !frame.isDead() ? marks.applyAsLong(frame) : 0;
        }
        return fields;
    }
}
