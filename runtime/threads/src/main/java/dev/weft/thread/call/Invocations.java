package dev.weft.thread.call;

import dev.weft.model.UnansweredKeys;
import dev.weft.thread.api.Application;
import dev.weft.thread.jvm.OutOfMemory;
import dev.weft.thread.message.Reply;
import dev.weft.thread.metrics.Meters;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.save.Restorer;
import dev.weft.thread.save.Saves;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.TaskGroup;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.wire.Bytes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs one method on its object's owner: enters the object, calls the application, and leaves and releases. */
public final class Invocations {

    private final Application app;
    private final Entries entries;
    private final Frames frames;
    private final Monitors monitors;
    private final Saves saves;
    private final ThreadSegments segments;
    private final Restorer restorer;
    private final BodyMaker bodies;

    public Invocations(
            Application app,
            Entries entries,
            Frames frames,
            Monitors monitors,
            Saves saves,
            ThreadSegments segments,
            Restorer restorer,
            BodyMaker bodies) {
        this.bodies = bodies;
        this.app = app;
        this.entries = entries;
        this.frames = frames;
        this.monitors = monitors;
        this.saves = saves;
        this.segments = segments;
        this.restorer = restorer;
    }

    byte[] invoke(ThreadSegment segment, ResidentObject resident, Route route, byte[] request) {
        try {
            if (app.invoking().isProbe(request)) {
                return probe(segment, resident, request);
            }
            if (segment.isInsideLoad()) {
                byte[] reply = entries.exists(segment, resident)
                        ? bodies.peek(segment, resident, request)
                        : peekAbsent(segment, resident, request);
                if (reply != null) {
                    return reply;
                }
            }
            Entries.Entry entry = entries.ofCall(
                    segment,
                    resident,
                    app.invoking().isSynchronized(resident.ref, request),
                    route.op == InvocationOps.INVOKE_EXISTING);
            try {
                Frame frame = entries.begin(entry);
                route.frame = frame;
                Meters.entered(frame);
                byte[] reply;
                try {
                    byte[] unfinished = bodies.entering(frame);
                    reply = app.invoking().invoke(frame, request);
                    bodies.returning(frame, unfinished);
                } finally {
                    frames.end(frame);
                }
                if (frame.wasResultRefused() && entry.holds()) {
                    saves.undoForRefusedResult(segment, resident);
                }
                return reply;
            } finally {
                if (entry.holds()) {
                    monitors.exit(segment, resident);
                }
            }
        } catch (Entries.Absent _) {
            return Reply.EMPTY;
        } catch (RuntimeException | Error e) {
            return failure(segment, e);
        } finally {
            frames.finish(route);
        }
    }

    /** A load's call to a deleted key must not make it anew. Null if only the real object can answer. */
    private byte @Nullable [] peekAbsent(ThreadSegment segment, ResidentObject resident, byte[] request) {
        try (var _ = segment.loop().lock()) {
            if (resident.exists() || resident.maker() != null || resident.isDeletedInHold()) {
                return null;
            }
        }
        return app.invoking().peek(resident.ref, Bytes.NONE, request, false);
    }

    private byte[] probe(ThreadSegment segment, ResidentObject resident, byte[] request) {
        byte[] state = null;
        if (entries.exists(segment, resident)) {
            try (var _ = segment.loop().lock()) {
                state = resident.exists() ? resident.state() : null;
            }
        }
        byte[] reply = state == null ? null : app.invoking().peek(resident.ref, state, request, true);
        return reply != null
                ? reply
                : app.invoking()
                        .failure(
                                state == null
                                        ? UnansweredKeys.absent(resident.ref)
                                        : UnansweredKeys.needsBody(resident.ref));
    }

    /** Gives no bytes, and runs nothing, if the hold is gone. */
    byte[] invokeInHold(ThreadSegment segment, ResidentObject resident, Route route, TaskCalls.Request request) {
        TaskGroup.Ties ties;
        TaskGroup undone;
        try (var _ = segment.loop().lock()) {
            ties = request.ties(resident, segments, monitors);
            undone = request.undone(resident, restorer);
        }
        if (undone != null) {
            return app.invoking().failure(undone.refusal());
        }
        if (ties == null) {
            return Reply.EMPTY;
        }
        return TaskGroup.serve(ties, () -> invoke(segment, resident, route, request.call()));
    }

    private byte[] failure(ThreadSegment segment, Throwable thrown) {
        OutOfMemory.inRuntime(thrown);
        segment.checkAlive();
        return app.invoking()
                .failure(thrown instanceof BodyMaker.Thrown ? Objects.requireNonNull(thrown.getCause()) : thrown);
    }
}
