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
import java.util.Arrays;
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

    /** Only this method and {@link #run} stay on the stack while the application's method runs. */
    Reply invoke(Route call) {
        return enter(call) ? run(call) : leave(call);
    }

    /** Returns whether the call has its frame, and its method is to run. {@link #leave} must follow in any case. */
    boolean enter(Route call) {
        try {
            byte[] reply = answerWithoutBody(call.segment, Objects.requireNonNull(call.resident), call.payload);
            if (reply != null) {
                call.reply = Reply.done(reply);
                return false;
            }
            if (call.segment.isInsideLoad()) {
                call.savedAnswer = bodies.answerWithoutHold(call.resident, call.payload);
            }
            call.isSynchronized = app.invoking().isSynchronized(call.ref, call.payload);
            Frame frame = entries.begin(call, call.isSynchronized);
            Meters.entered(frame);
            call.unfinished = bodies.entering(frame);
            if (call.canUnwind) {
                frame.allowUnwinding(call);
            }
            return true;
        } catch (Throwable e) {
            call.thrown = e;
            return false;
        }
    }

    /** Runs the method of a call that has entered, or rewinds it. The call leaves unless its method unwinds. */
    Reply run(Route call) {
        try {
            byte[] reply = app.invoking().invoke(Objects.requireNonNull(call.frame), call.takePayload());
            if (Reply.isUnwound(reply)) {
                return Reply.UNWOUND;
            }
            call.reply = Reply.done(call.savedAnswer == null ? reply : unlessUnsettled(call, reply));
        } catch (Throwable e) {
            call.thrown = e;
        }
        call.segment.loop().leaveLowCarrier();
        return leave(call);
    }

    /** A hash that a hold has changed is wrong for good if the hold is undone. With no answer, a load uses the one that it has saved. */
    private byte[] unlessUnsettled(Route call, byte[] reply) {
        return Arrays.equals(reply, call.savedAnswer)
                ? reply
                : app.invoking().failure(UnansweredKeys.unsettled(call.ref));
    }

    /** Gives up all that {@link #enter} has taken, and returns what the caller is to get. */
    Reply leave(Route call) {
        try {
            try {
                release(call);
            } catch (Throwable e) {
                call.thrown = e;
            }
            Throwable thrown = call.thrown;
            if (thrown == null) {
                return Objects.requireNonNull(call.reply);
            }
            call.thrown = null;
            if (thrown instanceof Entries.Gone) {
                return call.startAgain();
            }
            return thrown instanceof Entries.Absent ? Reply.DONE : Reply.done(failure(call.segment, thrown));
        } finally {
            frames.finish(call);
        }
    }

    private void release(Route call) {
        try {
            if (call.frame != null) {
                endFrame(call, call.frame);
            }
        } finally {
            if (call.holds) {
                monitors.exit(call.segment, Objects.requireNonNull(call.resident));
            }
        }
    }

    private void endFrame(Route call, Frame frame) {
        try {
            if (call.thrown == null) {
                bodies.returning(frame, call.unfinished);
                if (frame.wasResultRefused() && !call.holds && call.isSynchronized) {
                    saves.noteRefusedReentry(frame);
                }
            }
        } finally {
            frames.end(frame);
        }
        if (call.thrown == null && frame.wasResultRefused() && call.holds) {
            saves.undoForRefusedResult(call.segment, frame.resident);
        }
    }

    /** Null unless the saved state must answer the request, or can for a load. */
    private byte @Nullable [] answerWithoutBody(ThreadSegment segment, ResidentObject resident, byte[] request) {
        if (app.invoking().isProbe(request)) {
            return probe(segment, resident, request);
        }
        if (!segment.isInsideLoad()) {
            return null;
        }
        return entries.exists(segment, resident)
                ? bodies.peek(segment, resident, request)
                : peekAbsent(segment, resident, request);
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
                segment.dependOn(resident.deps());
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
    Reply invokeInHold(Route route, ResidentObject resident, TaskCalls.Request request) {
        ThreadSegment segment = route.segment;
        TaskGroup.Ties ties;
        TaskGroup undone;
        try (var _ = segment.loop().lock()) {
            ties = request.ties(resident, segments, monitors);
            undone = request.undone(resident, restorer);
        }
        if (undone != null) {
            return Reply.done(app.invoking().failure(undone.refusal()));
        }
        if (ties == null) {
            return Reply.DONE;
        }
        route.payload = request.call();
        return TaskGroup.serve(ties, () -> invoke(route));
    }

    byte[] failure(ThreadSegment segment, Throwable thrown) {
        OutOfMemory.inRuntime(thrown);
        segment.checkAlive();
        return app.invoking()
                .failure(thrown instanceof BodyMaker.Thrown ? Objects.requireNonNull(thrown.getCause()) : thrown);
    }
}
