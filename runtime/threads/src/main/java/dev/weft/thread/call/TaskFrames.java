package dev.weft.thread.call;

import dev.weft.jdk.JdkAccess;
import dev.weft.model.Ref;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.save.UnlockedWrites;
import dev.weft.thread.state.Death;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameTasks;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.StreamStep;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.transaction.KeptMonitors;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives a frame to a task, lambda or inner object of a body, which runs in that object without having been called. */
public final class TaskFrames {
    private final ResidentObjects residents;
    private final Loans loans;
    private final UnlockedWrites unlocked;
    private final Entries entries;
    private final Frames frames;
    private final KeptMonitors kept;

    public TaskFrames(
            ResidentObjects residents,
            Loans loans,
            UnlockedWrites unlocked,
            Entries entries,
            Frames frames,
            KeptMonitors kept) {
        this.kept = kept;
        this.residents = residents;
        this.loans = loans;
        this.unlocked = unlocked;
        this.entries = entries;
        this.frames = frames;
    }

    /** Null if the body is no longer the live one of its object here. */
    public @Nullable Frame begin(ThreadSegment segment, Ref ref, Object body) {
        StreamStep.visiting(segment, ref);
        unlocked.calling(segment);
        Frame frame = null;
        ResidentObject resident = null;
        try {
            if (segment.frame() != null) {
                loans.awaitStamp(segment, segment.frame().resident);
            }
            resident = use(segment, ref, body);
            if (resident != null) {
                frame = segment.transaction() != null && kept.enter(segment, resident)
                        ? beginKept(segment, resident)
                        : entries.begin(segment, resident);
                FrameTasks.markVisiting(frame);
            }
            return frame;
        } catch (BodyMaker.Thrown e) {
            throw JdkAccess.unchecked(Objects.requireNonNull(e.getCause())); // it was deleted during the entry
        } finally {
            if (frame == null) {
                comeBack(segment, resident);
            }
        }
    }

    private Frame beginKept(ThreadSegment segment, ResidentObject resident) {
        try {
            return entries.begin(segment, resident);
        } catch (Throwable e) {
            kept.leave(segment, resident);
            throw e;
        }
    }

    private @Nullable ResidentObject use(ThreadSegment segment, Ref ref, Object body) {
        try (var _ = segment.loop().lock()) {
            segment.checkAlive();
            ResidentObject resident = residents.get(ref);
            if (resident == null || resident.isDiscarded() || resident.body() != body) {
                return null;
            }
            residents.use(resident);
            return resident;
        }
    }

    /** Ends the frame as a call's return would. */
    public void end(Frame visit) {
        ThreadSegment segment = visit.segment;
        try {
            frames.end(visit);
            if (KeptMonitors.keeps(segment, visit.resident)) {
                KeptMonitors.doomIfRefused(visit);
                kept.leave(segment, visit.resident);
            }
            loans.awaitStamp(segment, visit.resident);
        } finally {
            comeBack(segment, visit.resident);
        }
        // A task that has died has saved nothing, so it must not end normally.
        Death death = segment.death();
        if (death != null && !death.wasThrown()) {
            throw death.failure(segment);
        }
    }

    private void comeBack(ThreadSegment segment, @Nullable ResidentObject from) {
        if (from != null) {
            try (var _ = segment.loop().lock()) {
                residents.leave(from);
            }
        }
        unlocked.resumed(segment);
        segment.resume();
    }
}
