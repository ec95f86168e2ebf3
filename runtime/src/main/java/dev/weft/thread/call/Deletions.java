package dev.weft.thread.call;

import dev.weft.RefusedError;
import dev.weft.thread.base.Limits;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.save.Saves;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;

/** Deletes an object under its monitor, once no other thread is in it. */
public final class Deletions {
    private static final long DELETE_WAIT_NANOS = 2_000 * Limits.MILLI;

    private final Monitors monitors;
    private final Saves saves;

    public Deletions(Monitors monitors, Saves saves) {
        this.monitors = monitors;
        this.saves = saves;
    }

    /** Frames of the deleting thread go on in the old body, whose changes no longer count. */
    boolean delete(ThreadSegment segment, ResidentObject resident) {
        boolean entered = resident.holder() != segment;
        if (entered) {
            monitors.enter(segment, resident);
        }
        try {
            long deadline = segment.loop().nanoTime() + DELETE_WAIT_NANOS;
            segment.await(() -> {
                if (resident.maker() == null
                        && resident.saver() == null
                        && resident.frames.areAllOf(segment)
                        && !resident.hasWaiters()) {
                    resident.beginMaking(segment, ResidentObject.Making.DELETING);
                    return true;
                }
                if (segment.loop().nanoTime() - deadline > 0) {
                    throw new RefusedError(
                            resident.ref + " cannot be deleted while another thread waits on it or runs in"
                                    + " it. Let those calls end first.");
                }
                return segment.wakeAt(segment.loop().nanoTime() + Limits.MILLI);
            });
            try {
                return saves.delete(segment, resident);
            } finally {
                try (var _ = segment.loop().lock()) {
                    resident.endMaking();
                }
            }
        } finally {
            if (entered) {
                monitors.exit(segment, resident);
            }
        }
    }
}
