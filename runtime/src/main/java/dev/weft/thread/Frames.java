package dev.weft.thread;

/** Pauses a frame while its thread uses another object, and ends it. {@link Entries} makes frames. */
final class Frames {
    private final Application app;
    private final Cells cells;
    private final Loans loans;
    private final UnlockedWrites unlocked;
    private final Rollbacks rollbacks;
    private final Meters meters;

    Frames(Application app, Cells cells, Loans loans, UnlockedWrites unlocked, Rollbacks rollbacks, Meters meters) {
        this.app = app;
        this.cells = cells;
        this.loans = loans;
        this.unlocked = unlocked;
        this.rollbacks = rollbacks;
        this.meters = meters;
    }

    /**
     * The thread is about to ask for an operation. Unless this throws, {@link #resume} must follow.
     *
     * @param saves false if the caller has already saved what the frame wrote without the monitor
     */
    void pause(Strand strand, boolean saves) {
        Frame frame = strand.frame;
        if (frame == null) {
            return;
        }
        if (saves) {
            unlocked.calling(strand);
        }
        try {
            loans.awaitStamp(strand, frame.cell);
        } catch (RuntimeException | Error e) {
            unlocked.resumed(strand);
            throw e;
        }
    }

    /** The operation that the thread asked for at that time is over. */
    void resume(Strand strand, Op op, long sinceNanos) {
        meters.returned(strand.frame, op, sinceNanos);
        unlocked.resumed(strand);
    }

    /** Saves what the frame wrote without the monitor, and leaves it. */
    void end(Frame frame) {
        try {
            unlocked.returning(frame);
        } finally {
            leave(frame);
        }
    }

    /** Takes the frame off its thread and its object. */
    void leave(Frame frame) {
        Cell cell = frame.cell;
        Strand strand = frame.strand;
        boolean mustStay = frame.body != null && app.mustStay(frame.body);
        try (var _ = strand.site.loop.lock()) {
            if (frame.body == cell.body) {
                cell.setMustStay(mustStay);
                if (mustStay && strand.locks.held() > 0) {
                    cells.pin(strand, cell);
                }
                if (frame.isInHold()) {
                    cell.addToHold(frame.touched());
                } else if (strand.death != null && frame.touched() != 0) {
                    rollbacks.stain(strand, cell, frame.touched());
                }
            }
            // Others may read what a dead thread has written until it is undone.
            if (strand.death == null ? !Causality.isApart(frame) : frame.touched() != 0) {
                Causality.part(strand, cell);
            }
            cell.pop(frame);
        }
    }

    /** The operation is over on the object's owner, and gives up its use of the cell, unless it has already. */
    void finish(Route route) {
        Strand strand = route.strand;
        Cell cell = route.cell;
        if (cell == null) {
            return;
        }
        route.cell = null;
        try {
            loans.awaitStamp(strand, cell);
        } finally {
            try (var _ = strand.site.loop.lock()) {
                meters.served(strand, route.frame, route.foundNanos);
                cells.leave(cell);
            }
        }
    }
}
