package dev.weft.thread;

import dev.weft.loop.Attention;
import dev.weft.loop.Loop;
import java.util.ConcurrentModificationException;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Reads and restores an object's whole state while no other thread runs in it.
 *
 * <p>A release comes after its frame, so a saver's innermost frame may be in another object. It does not run there until
 * it has finished, and waits for nothing there. Otherwise two savers, each inside the other's object, would wait for ever.
 */
final class Snapshots {
    /** How long to wait for a thread that is in library code, which has no polls. */
    private static final long FREEZE_NANOS = 50 * Limits.MILLI;

    private static final int TRIES = 3;

    private Snapshots() {}

    /** A step: done once the strand is the cell's saver. */
    static boolean claim(Strand strand, Cell cell) {
        if (cell.saver != null) {
            return cell.sleep(strand);
        }
        cell.saver = strand;
        cell.frozenBy = strand;
        countIfElsewhere(strand, cell, 1);
        return true;
    }

    static void unclaim(Cell cell) {
        countIfElsewhere(Objects.requireNonNull(cell.saver), cell, -1);
        cell.saver = null;
        cell.frozenBy = null;
        cell.wakeSleepers();
    }

    private static void countIfElsewhere(Strand saver, Cell cell, int change) {
        if (saver.frame != null && saver.frame.cell != cell) {
            saver.frame.savesElsewhere += change;
            saver.updateActivity();
        }
    }

    /** Runs the work, for the saver, once every other thread in the object is off its carrier. */
    static <T> T frozen(Strand strand, Cell cell, Supplier<T> work) {
        strand.snapshots++;
        try {
            return whenAlone(strand, cell, work);
        } finally {
            strand.snapshots--;
        }
    }

    private static <T> T whenAlone(Strand strand, Cell cell, Supplier<T> work) {
        // Read without the lock: a strand that turns active after the claim keeps out by itself.
        Strand first = cell.active;
        if (first == null || (first == strand && strand.nextActive == null)) {
            return work.get();
        }
        Loop loop = strand.site.loop;
        long deadline = loop.nanoTime() + FREEZE_NANOS;
        Attention.raise();
        try {
            while (isAnother(strand, cell, other -> other.mounted) && loop.nanoTime() - deadline < 0) {
                Thread.yield();
            }
            for (int tries = 1; ; tries++) {
                try {
                    return work.get();
                } catch (ConcurrentModificationException e) {
                    if (tries == TRIES) {
                        throw e;
                    }
                    Thread.yield(); // a thread that is not on our scheduler stops only at its next poll
                }
            }
        } finally {
            Attention.lower();
        }
    }

    /** For the saver. Only the runtime's own threads tell when they run. */
    static boolean anotherMayRun(Strand strand, Cell cell) {
        return isAnother(strand, cell, other -> other.mounted || other.mounts == 0);
    }

    private static boolean isAnother(Strand strand, Cell cell, Predicate<Strand> test) {
        try (var _ = strand.site.loop.lock()) {
            for (Strand other = cell.active; other != null; other = other.nextActive) {
                if (other != strand && test.test(other)) {
                    return true;
                }
            }
            return false;
        }
    }
}
