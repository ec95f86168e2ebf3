package dev.weft.thread.call;

import dev.weft.thread.api.Application;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.save.Saves;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.TaskGroup;
import dev.weft.thread.state.ThreadSegment;

/** Gives an object its body, loaded or constructed, on the thread that has become its maker. */
public final class BodyMaker {
    /** Carries what a constructor threw, checked or not. */
    static final class Thrown extends RuntimeException {
        private static final long serialVersionUID = 1;

        Thrown(Throwable cause) {
            super("the constructor threw " + cause, cause);
        }
    }

    private final LocalMember local;
    private final Application app;
    private final Saves saves;
    private final Frames frames;

    public BodyMaker(LocalMember local, Application app, Saves saves, Frames frames) {
        this.local = local;
        this.app = app;
        this.saves = saves;
        this.frames = frames;
    }

    void make(ThreadSegment segment, ResidentObject resident) {
        Object body = null;
        try {
            byte[] state = resident.state();
            body = state == null ? construct(segment, resident) : load(segment, resident, state);
        } finally {
            try (var _ = local.loop.lock()) {
                TaskGroup.end(resident, body == null ? TaskGroup.State.UNDONE : TaskGroup.State.RELEASED);
                if (body == null) {
                    giveUp(segment, resident);
                }
                resident.setBody(body);
                resident.endMaking();
            }
        }
    }

    /**
     * The half-made body goes, with all that was written in it. So a dead maker's hold leaves nothing to undo, which
     * could only wait for the next maker while that waits for the monitor. Those who were let into a load fail.
     */
    private static void giveUp(ThreadSegment maker, ResidentObject resident) {
        if (resident.history() != null) {
            for (Frame frame : resident.frames.all()) {
                if (frame.segment != maker) {
                    frame.segment.kill("it was inside " + resident.ref + ", whose load failed");
                }
            }
        }
        resident.dropBody();
    }

    /** The segment is about to call an object. */
    public static void calling(ThreadSegment segment) {
        ResidentObject resident = segment.loadingHere();
        if (resident != null && resident.making() == ResidentObject.Making.LOADING) {
            try (var _ = segment.loop().lock()) {
                resident.loadCallsOut();
            }
        }
    }

    private Object load(ThreadSegment segment, ResidentObject resident, byte[] state) {
        ResidentObject outer = segment.loadingHere();
        boolean wasLoading = segment.isInsideLoad();
        segment.setLoading(resident, true);
        try {
            Object loaded = app.load(resident.ref, state, resident::setBody);
            if (app.loaded(loaded)) {
                calling(segment); // its hook counts as a call, so the body stays in the heap for a while
            }
            return loaded;
        } finally {
            segment.setLoading(outer, wasLoading);
        }
    }

    private Object construct(ThreadSegment segment, ResidentObject resident) {
        app.initialise(resident.ref);
        Frame frame;
        try (var _ = local.loop.lock()) {
            frame = resident.push(segment);
        }
        try {
            Object body;
            try {
                body = app.construct(frame);
            } catch (Throwable e) {
                throw new Thrown(e);
            }
            frame.bind(body);
            saves.create(segment, resident);
            return body;
        } finally {
            frame.markSaved();
            frames.leave(frame);
        }
    }
}
