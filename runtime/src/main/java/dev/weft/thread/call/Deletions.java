package dev.weft.thread.call;

import dev.weft.RefusedError;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.Limits;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.save.Saves;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.function.BooleanSupplier;

/** Deletes an object under its monitor, once no other thread is in it. */
public final class Deletions {
    private static final long DELETE_WAIT_NANOS = 2_000 * Limits.MILLI;

    private final Application app;
    private final Monitors monitors;
    private final Saves saves;

    public Deletions(Application app, Monitors monitors, Saves saves) {
        this.app = app;
        this.monitors = monitors;
        this.saves = saves;
    }

    /**
     * A deleter that has the monitor already leaves the write to its release. Its frames go on in the old body, whose changes
     * no longer count.
     */
    boolean delete(ThreadSegment segment, ResidentObject resident) {
        if (resident.holder() == segment) {
            return deleteAsHolder(segment, resident, true);
        }
        long deadline = segment.loop().nanoTime() + DELETE_WAIT_NANOS;
        while (true) {
            await(segment, resident, deadline, () -> resident.maker() == null);
            monitors.enter(segment, resident);
            try {
                if (!isBeingMade(segment, resident)) {
                    return deleteAsHolder(segment, resident, false);
                }
            } finally {
                monitors.exit(segment, resident);
            }
        }
    }

    /** The deleter must then wait without the monitor, which the maker may need. */
    private static boolean isBeingMade(ThreadSegment segment, ResidentObject resident) {
        try (var _ = segment.loop().lock()) {
            return resident.maker() != null;
        }
    }

    private boolean deleteAsHolder(ThreadSegment segment, ResidentObject resident, boolean inHold) {
        await(segment, resident, segment.loop().nanoTime() + DELETE_WAIT_NANOS, () -> {
            boolean alone = resident.maker() == null
                    && resident.saver() == null
                    && resident.frames.areAllOf(segment)
                    && !resident.hasWaiters()
                    && !resident.isPinnedBeside(segment, Frame.ALL_FIELDS);
            if (alone) {
                resident.beginMaking(segment, ResidentObject.Making.DELETING);
            }
            return alone;
        });
        try {
            boolean existed = resident.exists();
            if (existed && !inHold) {
                saves.delete(segment, resident);
            }
            if (resident.body() != null) {
                app.deleted(resident.body());
            }
            try (var _ = segment.loop().lock()) {
                resident.deleteInHold();
                resident.dropBody();
            }
            return existed;
        } finally {
            try (var _ = segment.loop().lock()) {
                resident.endMaking();
            }
        }
    }

    private static void await(ThreadSegment segment, ResidentObject resident, long deadline, BooleanSupplier step) {
        segment.await(() -> {
            if (step.getAsBoolean()) {
                return true;
            }
            if (segment.loop().nanoTime() - deadline > 0) {
                throw new RefusedError(
                        resident.ref + " cannot be deleted while another thread waits on it, runs in it or"
                                + " holds one of its private locks. Let those calls end first.");
            }
            return segment.wakeAt(segment.loop().nanoTime() + Limits.MILLI);
        });
    }
}
