package dev.weft.thread;

import dev.weft.model.Ref;
import org.jspecify.annotations.Nullable;

/** Gives a frame to a task, lambda or inner object of a body, which runs in that object without having been called. */
final class TaskFrames {
    private final Cells cells;
    private final Loans loans;
    private final UnlockedWrites unlocked;
    private final Entries entries;
    private final Frames frames;

    TaskFrames(Cells cells, Loans loans, UnlockedWrites unlocked, Entries entries, Frames frames) {
        this.cells = cells;
        this.loans = loans;
        this.unlocked = unlocked;
        this.entries = entries;
        this.frames = frames;
    }

    /** Null if the body is no longer the live one of its object here. */
    @Nullable
    Frame begin(Strand strand, Ref ref, Object body) {
        unlocked.calling(strand);
        Frame frame = null;
        Cell cell = null;
        try {
            if (strand.frame != null) {
                loans.awaitStamp(strand, strand.frame.cell);
            }
            cell = use(strand, ref, body);
            if (cell != null) {
                frame = entries.begin(strand, cell);
                frame.markVisiting();
            }
            return frame;
        } finally {
            if (frame == null) {
                comeBack(strand, cell);
            }
        }
    }

    private @Nullable Cell use(Strand strand, Ref ref, Object body) {
        try (var _ = strand.site.loop.lock()) {
            strand.checkAlive();
            Cell cell = cells.get(ref);
            if (cell == null || cell.isDiscarded() || cell.body != body) {
                return null;
            }
            cells.use(cell);
            return cell;
        }
    }

    /** Ends the frame as a call's return would. */
    void end(Frame visit) {
        Strand strand = visit.strand;
        try {
            frames.end(visit);
            loans.awaitStamp(strand, visit.cell);
        } finally {
            comeBack(strand, visit.cell);
        }
        // A task that has died has saved nothing, so it must not end normally.
        Death death = strand.death;
        if (death != null && !death.thrown) {
            throw strand.failure(death);
        }
    }

    private void comeBack(Strand strand, @Nullable Cell from) {
        if (from != null) {
            try (var _ = strand.site.loop.lock()) {
                cells.leave(from);
            }
        }
        unlocked.resumed(strand);
        strand.resume();
    }
}
