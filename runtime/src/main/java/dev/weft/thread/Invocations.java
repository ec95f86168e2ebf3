package dev.weft.thread;

import java.util.List;
import java.util.Objects;

/** Runs one method on its object's owner: enters the object, calls the application, and leaves and releases. */
final class Invocations {

    private final Application app;
    private final Entries entries;
    private final Frames frames;
    private final Monitors monitors;
    private final Saves saves;
    private final Strands strands;
    private final Undoing undoing;

    Invocations(
            Application app,
            Entries entries,
            Frames frames,
            Monitors monitors,
            Saves saves,
            Strands strands,
            Undoing undoing) {
        this.app = app;
        this.entries = entries;
        this.frames = frames;
        this.monitors = monitors;
        this.saves = saves;
        this.strands = strands;
        this.undoing = undoing;
    }

    byte[] invoke(Strand strand, Cell cell, Route route, byte[] request) {
        try {
            Entries.Entry entry =
                    entries.ofCall(strand, cell, app.isSynchronized(cell.ref, request), route.op == Op.INVOKE_EXISTING);
            try {
                Frame frame = entries.begin(entry);
                route.frame = frame;
                Meters.entered(frame);
                byte[] reply;
                try {
                    reply = app.invoke(frame, request);
                } finally {
                    frames.end(frame);
                }
                if (frame.resultRefused && entry.holds()) {
                    saves.refuse(strand, cell);
                }
                return reply;
            } finally {
                if (entry.holds()) {
                    monitors.exit(strand, cell);
                }
            }
        } catch (Entries.Absent _) {
            return Reply.EMPTY;
        } catch (RuntimeException | Error e) {
            return failure(strand, e);
        } finally {
            frames.finish(route);
        }
    }

    /** Gives no bytes, and runs nothing, if the hold is gone. */
    byte[] invokeInHold(Strand strand, Cell cell, Route route, TaskCalls.Request request) {
        List<TaskGroup> groups;
        try (var _ = strand.site.loop.lock()) {
            groups = request.groups(cell, strands, undoing);
        }
        return groups == null
                ? Reply.EMPTY
                : TaskGroup.serve(groups, () -> invoke(strand, cell, route, request.call()));
    }

    private byte[] failure(Strand strand, Throwable thrown) {
        OutOfMemory.inRuntime(thrown);
        strand.checkAlive();
        return app.failure(thrown instanceof BodyMaker.Thrown ? Objects.requireNonNull(thrown.getCause()) : thrown);
    }
}
