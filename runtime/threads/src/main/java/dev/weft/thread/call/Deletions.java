package dev.weft.thread.call;

import dev.weft.RefusedError;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.Limits;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.save.Saves;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentBody;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.function.BooleanSupplier;

/** Deletes an object under its monitor, once no other thread is in it. */
public final class Deletions {
    private static final long DELETE_WAIT_NANOS = 2_000 * Limits.MILLI;

    private final Application app;
    private final Monitors monitors;
    private final Saves saves;
    private final Lives lives;

    public Deletions(Application app, Monitors monitors, Saves saves, Lives lives) {
        this.lives = lives;
        this.app = app;
        this.monitors = monitors;
        this.saves = saves;
    }

    /**
     * A deleter that has the monitor already leaves the write to its release. Its frames go on in the old body, whose changes
     * no longer count.
     */
    boolean delete(ThreadSegment segment, ResidentObject resident) {
        if (resident.maker() == segment) {
            throw new RefusedError(
                    resident.ref + " cannot be deleted by its own constructor or @OnLoad hook, or by a call"
                            + " that they make. Reset its fields there, or delete it in a method or a timer.");
        }
        if (resident.holder() == segment) {
            await(segment, resident, deadline(segment), () -> begin(segment, resident));
            return finish(segment, resident, true);
        }
        await(segment, resident, deadline(segment), () -> resident.maker() == null);
        monitors.enter(segment, resident);
        long deadline = deadline(segment); // queueing for the monitor has no limit
        while (true) {
            try {
                if (beginsUnlessInTheWay(segment, resident, deadline)) {
                    return finish(segment, resident, false);
                }
            } finally {
                monitors.exit(segment, resident);
            }
            await(segment, resident, deadline, () -> resident.maker() == null);
            monitors.enter(segment, resident);
        }
    }

    private static long deadline(ThreadSegment segment) {
        return segment.loop().nanoTime() + DELETE_WAIT_NANOS;
    }

    /** False if the deleter must let the monitor go first: a maker may need it, or a thread in the object queues for it. */
    private static boolean beginsUnlessInTheWay(ThreadSegment segment, ResidentObject resident, long deadline) {
        boolean[] begun = {false};
        await(segment, resident, deadline, () -> {
            begun[0] = begin(segment, resident);
            return begun[0] || (segment.loop().nanoTime() - deadline <= 0 && isInTheWay(segment, resident));
        });
        return begun[0];
    }

    private static boolean isInTheWay(ThreadSegment holder, ResidentObject resident) {
        return resident.maker() != null
                || resident.frames.all().stream()
                        .anyMatch(frame -> holder.id.equals(frame.segment.blocker())
                                && frame.segment.awaitedMonitor() == resident);
    }

    /** A step: done once the holder is alone in the object, which then lets nobody in. */
    private static boolean begin(ThreadSegment segment, ResidentObject resident) {
        boolean alone = resident.maker() == null
                && resident.saver() == null
                && resident.frames.areAllOf(segment)
                && !resident.hasWaiters()
                && !resident.locks().isPinnedBeside(segment, Frame.ALL_FIELDS);
        if (alone) {
            resident.beginMaking(segment, ResidentBody.Making.DELETING);
        }
        return alone;
    }

    private boolean finish(ThreadSegment segment, ResidentObject resident, boolean inHold) {
        try {
            boolean existed = resident.existsFor(segment);
            if (existed) {
                lives.end(segment, resident);
            }
            if (existed && !inHold) {
                saves.delete(segment, resident);
            }
            Object body = resident.body();
            if (body != null) {
                app.lifecycle().deleted(body, segment.id);
            }
            try (var _ = segment.loop().lock()) {
                resident.deleteInHold();
                resident.dropBody();
                if (body != null) {
                    resident.whenDeletionEnds(saved -> app.lifecycle().deletionEnded(body, saved));
                }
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
            segment.loop().schedule(Limits.MILLI, segment::wake);
            return false;
        });
    }
}
