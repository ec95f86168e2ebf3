package dev.weft.thread;

import dev.weft.loop.Attention;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Lets one thread, the saver, read or restore an object's state while no other thread changes it.
 *
 * <pre>
 * claim   it is the only saver. A thread that comes into the object now, or onto a carrier, keeps out by itself.
 * freeze  each thread that was running there has stopped at a poll or at the {@link Barrier}, or is blocked. One that
 *         wakes must pass the barrier before it can change anything. There is no limit on this wait.
 * thaw    they go on, while the saver writes.
 * finish  the next saver may claim.
 * </pre>
 *
 * <p>A release comes after its frame, so a saver's innermost frame may be in another object. It does not run there until
 * it has finished, and waits for nothing there. Otherwise two savers, each inside the other's object, would wait for ever.
 */
final class Snapshots {
    /** A thread that has not stopped after this many yields is in a long call of the JDK's. */
    private static final int YIELDS = 200;

    /** A thread that waits for input or output counts as runnable. */
    private static final Predicate<StackTraceElement[]> IN_SYSTEM_CALL = stack -> stack.length > 0
            && stack[0].isNativeMethod()
            && stack[0].getClassName().matches("(sun\\.nio|java\\.io|java\\.net)\\..*");

    private static final Predicate<StackTraceElement[]> COMPUTING = IN_SYSTEM_CALL.or(
            stack -> stack.length > 0
                    && stack[0].getClassName()
                            .matches(
                                    "java\\.(math\\.|util\\.(regex\\.|zip\\.|DualPivotQuicksort)).*|(com\\.)?sun\\.(security|crypto).*"));

    private Snapshots() {}

    /** A step: done once the strand is the cell's saver. */
    static boolean claim(Strand strand, Cell cell) {
        if (cell.saver != null) {
            return cell.sleep(strand);
        }
        cell.saver = strand;
        cell.frozenBy = strand;
        strand.snapshots++;
        countIfElsewhere(strand, cell, 1);
        return true;
    }

    /** May be called again, also after a thaw. */
    static void freeze(Strand saver, Cell cell) {
        freeze(saver, cell, IN_SYSTEM_CALL);
    }

    /** For a look at which objects the state has. It need not wait for a computation that cannot move one. */
    static void freezeReferences(Strand saver, Cell cell) {
        freeze(saver, cell, COMPUTING);
    }

    private static void freeze(Strand saver, Cell cell, Predicate<StackTraceElement[]> harmless) {
        if (cell.frozenBy == null) {
            try (var _ = saver.site.loop.lock()) {
                cell.frozenBy = saver;
            }
        }
        // Read without the lock: a strand that turns active after the claim keeps out by itself.
        Strand first = cell.frames.active;
        if (first != null && (first != saver || saver.nextActive != null)) {
            stopOthers(saver, cell, harmless);
        }
    }

    private static void stopOthers(Strand saver, Cell cell, Predicate<StackTraceElement[]> harmless) {
        List<Strand> others = new ArrayList<>();
        List<Thread> threads = new ArrayList<>();
        try (var _ = saver.site.loop.lock()) {
            for (Strand other = cell.frames.active; other != null; other = other.nextActive) {
                // The scheduler keeps a thread of its own off the carriers.
                if (other != saver && (other.mounted || isOrdinary(other))) {
                    others.add(other);
                    threads.add(Objects.requireNonNull(other.thread));
                }
            }
        }
        if (cell.stopping == null && !threads.isEmpty()) {
            cell.stopping = threads;
            threads.forEach(Barrier::arm);
            Attention.raise();
        }
        for (int i = 0; i < others.size(); i++) {
            for (int tries = 0; isRunning(others.get(i), threads.get(i), cell); tries++) {
                if (tries < YIELDS) {
                    Thread.yield();
                } else if (harmless.test(threads.get(i).getStackTrace())) {
                    break;
                } else {
                    saver.pause(Limits.MILLI);
                }
            }
        }
    }

    private static boolean isRunning(Strand strand, Thread thread, Cell cell) {
        return strand.activeIn == cell
                && !strand.keptOut
                && (strand.mounted || isOrdinary(strand))
                && thread.getState() == Thread.State.RUNNABLE;
    }

    private static boolean isOrdinary(Strand strand) {
        return strand.life != null && strand.life.ordinary;
    }

    static void thaw(Cell cell) {
        cell.frozenBy = null;
        List<Thread> stopped = cell.stopping;
        if (stopped != null) {
            cell.stopping = null;
            stopped.forEach(Barrier::disarm);
            Attention.lower();
        }
    }

    /** Takes the lock. */
    static void finish(Cell cell) {
        Strand saver = Objects.requireNonNull(cell.saver);
        thaw(cell);
        try (var _ = saver.site.loop.lock()) {
            countIfElsewhere(saver, cell, -1);
            saver.snapshots--;
            cell.saver = null;
            cell.wakeSleepers();
        }
    }

    private static void countIfElsewhere(Strand saver, Cell cell, int change) {
        if (saver.frame != null && saver.frame.cell != cell) {
            saver.frame.savesElsewhere += change;
            saver.updateActivity();
        }
    }
}
