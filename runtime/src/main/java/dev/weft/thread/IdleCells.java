package dev.weft.thread;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The cells that nobody uses and that may be dropped from the heap, oldest first. The cells themselves are its links. */
final class IdleCells {
    private @Nullable Cell oldest;
    private @Nullable Cell newest;
    private long bytes;

    /** @param weight what the cell is taken to cost; above 0 */
    void add(Cell cell, int weight) {
        cell.idleBytes = weight;
        bytes += weight;
        cell.idleBefore = newest;
        if (newest == null) {
            oldest = cell;
        } else {
            newest.idleAfter = cell;
        }
        newest = cell;
    }

    /** Does nothing if the cell is not in the list. */
    void remove(Cell cell) {
        if (cell.idleBytes == 0) {
            return;
        }
        bytes -= cell.idleBytes;
        cell.idleBytes = 0;
        if (cell.idleBefore == null) {
            oldest = cell.idleAfter;
        } else {
            cell.idleBefore.idleAfter = cell.idleAfter;
        }
        if (cell.idleAfter == null) {
            newest = cell.idleBefore;
        } else {
            cell.idleAfter.idleBefore = cell.idleBefore;
        }
        cell.idleBefore = null;
        cell.idleAfter = null;
    }

    /** The list must not be empty. */
    Cell oldest() {
        return Objects.requireNonNull(oldest);
    }

    long bytes() {
        return bytes;
    }
}
