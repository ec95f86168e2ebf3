package dev.weft.thread;

import dev.weft.RefusedError;

/** Deletes an object under its monitor, once no other thread is in it. */
final class Deletions {
    private static final long DELETE_WAIT_NANOS = 2_000 * Limits.MILLI;

    private final Monitors monitors;
    private final Saves saves;

    Deletions(Monitors monitors, Saves saves) {
        this.monitors = monitors;
        this.saves = saves;
    }

    /** Frames of the deleting thread go on in the old body, whose changes no longer count. */
    boolean delete(Strand strand, Cell cell) {
        boolean entered = cell.holder != strand;
        if (entered) {
            monitors.enter(strand, cell);
        }
        try {
            long deadline = strand.site.loop.nanoTime() + DELETE_WAIT_NANOS;
            strand.await(() -> {
                if (cell.maker == null && cell.saver == null && cell.frames.areAllOf(strand) && !cell.hasWaiters()) {
                    cell.beginMaking(strand, Cell.Making.DELETING);
                    return true;
                }
                if (strand.site.loop.nanoTime() - deadline > 0) {
                    throw new RefusedError(cell.ref + " cannot be deleted while another thread waits on it or runs in"
                            + " it. Let those calls end first.");
                }
                return strand.wakeAt(strand.site.loop.nanoTime() + Limits.MILLI);
            });
            try {
                return saves.delete(strand, cell);
            } finally {
                try (var _ = strand.site.loop.lock()) {
                    cell.endMaking();
                }
            }
        } finally {
            if (entered) {
                monitors.exit(strand, cell);
            }
        }
    }
}
