package dev.weft.thread;

/** Gives a cell its body, loaded or constructed, on the thread that has become its maker. */
final class BodyMaker {
    /** Carries what a constructor threw, checked or not. */
    static final class Thrown extends RuntimeException {
        private static final long serialVersionUID = 1;

        Thrown(Throwable cause) {
            super("the constructor threw " + cause, cause);
        }
    }

    private final Site site;
    private final Application app;
    private final Saves saves;
    private final Frames frames;

    BodyMaker(Site site, Application app, Saves saves, Frames frames) {
        this.site = site;
        this.app = app;
        this.saves = saves;
        this.frames = frames;
    }

    void make(Strand strand, Cell cell) {
        Object body = null;
        try {
            byte[] state = cell.state();
            body = state == null ? construct(strand, cell) : load(strand, cell, state);
        } finally {
            try (var _ = site.loop.lock()) {
                TaskGroup.end(cell, body == null ? TaskGroup.State.UNDONE : TaskGroup.State.RELEASED);
                if (body == null) {
                    giveUp(strand, cell);
                }
                cell.setBody(body);
                cell.endMaking();
            }
        }
    }

    /**
     * The half-made body goes, with all that was written in it. So a dead maker's hold leaves nothing to undo, which
     * could only wait for the next maker while that waits for the monitor. Those who were let into a load fail.
     */
    private static void giveUp(Strand maker, Cell cell) {
        if (cell.history != null) {
            for (Frame frame : cell.frames.all()) {
                if (frame.strand != maker) {
                    frame.strand.kill("it was inside " + cell.ref + ", whose load failed");
                }
            }
        }
        cell.dropBody();
    }

    /** The strand is about to call an object. */
    static void calling(Strand strand) {
        Cell cell = strand.filling;
        if (cell != null && cell.making == Cell.Making.LOADING) {
            try (var _ = strand.site.loop.lock()) {
                cell.loadCallsOut();
            }
        }
    }

    private Object load(Strand strand, Cell cell, byte[] state) {
        Cell outer = strand.filling;
        boolean wasLoading = strand.loading;
        strand.setLoading(cell, true);
        try {
            Object loaded = app.load(cell.ref, state, cell::setBody);
            if (app.loaded(loaded)) {
                calling(strand); // its hook counts as a call, so the body stays in the heap for a while
            }
            return loaded;
        } finally {
            strand.setLoading(outer, wasLoading);
        }
    }

    private Object construct(Strand strand, Cell cell) {
        app.initialise(cell.ref);
        Frame frame;
        try (var _ = site.loop.lock()) {
            frame = cell.push(strand);
        }
        try {
            Object body;
            try {
                body = app.construct(frame);
            } catch (Throwable e) {
                throw new Thrown(e);
            }
            frame.bind(body);
            saves.create(strand, cell);
            return body;
        } finally {
            frame.markSaved();
            frames.leave(frame);
        }
    }
}
