package dev.weft.thread.state;

import dev.weft.jdk.JdkClass;
import dev.weft.loop.Attention;
import dev.weft.thread.base.Limits;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.jvm.WriteBarrier;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets one thread, the saver, read or restore an object's state while no other thread changes it.
 *
 * <pre>
 * claim   it is the only saver. A thread that comes into the object now, or onto a carrier, keeps out by itself.
 * freeze  each thread that was running there has stopped at a poll or at the {@link WriteBarrier}, or is blocked. One that
 *         wakes must pass the barrier before it can change anything. There is no limit on this wait.
 * thaw    they go on, while the saver writes.
 * finish  the next saver may claim.
 * </pre>
 *
 * <p>A release comes after its frame, so a saver's innermost frame may be in another object. It does not run there
 * until it has finished, and waits for nothing there. Otherwise two savers, each inside the other's object, would wait
 * for ever.
 */
public final class Snapshots {
    /** A thread that has not stopped after this many yields is in a long call of the JDK's. */
    private static final int YIELDS = 200;

    /** After each so many pauses for one thread, a saver asks whether that waits for a class. */
    private static final int PAUSES = 500;

    /** How many pauses a save waits that may be left out. */
    private static final int PATIENCE = 100;

    /** A thread that waits for input or output counts as runnable. */
    private static final Predicate<StackTraceElement[]> IN_SYSTEM_CALL = stack -> stack.length > 0
            && stack[0].isNativeMethod()
            && stack[0].getClassName().matches("(sun\\.nio|java\\.io|java\\.net)\\..*");

    private static final Predicate<StackTraceElement[]> COMPUTING =
            IN_SYSTEM_CALL.or(stack -> stack.length > 0 && onlyComputes(stack[0].getClassName()));

    /** The outermost object that this thread has frozen while others may have private locks in it. */
    private static final ThreadLocal<@Nullable ResidentObject> BESIDE_LOCKS = new ThreadLocal<>();

    private Snapshots() {}

    private static boolean onlyComputes(String className) {
        return className.matches("java\\.(math|util\\.(regex|zip))\\..*|(com\\.)?sun\\.(security|crypto).*")
                || className.startsWith(JdkClass.QUICKSORT.className());
    }

    /** Whether the calling thread is a saver that would wait for ever if it asked for a private lock that is held. */
    public static boolean isBesidePrivateLocks() {
        return BESIDE_LOCKS.get() != null;
    }

    /** A step: done once the segment is the object's saver. */
    public static boolean claim(ThreadSegment segment, ResidentObject resident) {
        if (resident.saver != null) {
            return resident.sleep(segment);
        }
        resident.saver = segment;
        resident.savesWhole = false;
        resident.setFrozenBy(segment);
        segment.countSnapshots(1);
        // It may read a copy of the state, and so asks its keys as a load does.
        resident.saverWasLoading = segment.isInsideLoad();
        segment.setInsideLoad(true);
        countIfElsewhere(segment, resident, 1);
        return true;
    }

    /** May be called again, also after a thaw. */
    public static void freeze(ThreadSegment saver, ResidentObject resident) {
        freeze(saver, resident, IN_SYSTEM_CALL);
    }

    /** As {@link #freeze}, for a save that may be left out. It throws if a thread stays in a long call of the JDK's. */
    public static void freezeOrGiveUp(ThreadSegment saver, ResidentObject resident) {
        int[] pauses = {0};
        freeze(saver, resident, IN_SYSTEM_CALL.or(_ -> {
            if (++pauses[0] > PATIENCE) {
                throw new IllegalStateException("a thread in " + resident.ref + " has not stopped");
            }
            return false;
        }));
    }

    /** For a look at which objects the state has. It need not wait for a computation that cannot move one. */
    public static void freezeReferences(ThreadSegment saver, ResidentObject resident) {
        freeze(saver, resident, COMPUTING);
    }

    private static void freeze(ThreadSegment saver, ResidentObject resident, Predicate<StackTraceElement[]> harmless) {
        if (resident.frozenBy == null) {
            try (var _ = saver.loop().lock()) {
                resident.frozenBy = saver;
            }
        }
        // Read without the lock: a segment that turns active after the claim keeps out by itself.
        ThreadSegment first = resident.frames.active;
        boolean othersRun = first != null && (first != saver || saver.nextActive != null);
        if (othersRun) {
            stopOthers(saver, resident, harmless);
        }
        if (resident.locks().areUsed() && !isBesidePrivateLocks()) {
            try (var _ = saver.loop().lock()) {
                if (resident.frames.anyBeside(saver) || resident.locks().isPinnedBeside(saver, Frame.ALL_FIELDS)) {
                    BESIDE_LOCKS.set(resident);
                }
            }
        }
    }

    private static void stopOthers(
            ThreadSegment saver, ResidentObject resident, Predicate<StackTraceElement[]> harmless) {
        VarHandle.fullFence(); // the claim had none
        List<ThreadSegment> others = new ArrayList<>();
        List<Thread> threads = new ArrayList<>();
        try (var _ = saver.loop().lock()) {
            for (ThreadSegment other = resident.frames.active; other != null; other = other.nextActive) {
                // The scheduler keeps a thread of its own off the carriers.
                if (other != saver && (other.isMounted() || other.isOrdinary())) {
                    others.add(other);
                    threads.add(Objects.requireNonNull(other.thread));
                }
            }
            // An initialiser that waits in the runtime is not active. It may have to be let go too, and must be armed
            // for that.
            for (Frame frame = ClassInits.anyRunning() ? resident.frames.first : null;
                    frame != null;
                    frame = frame.next) {
                Thread thread = frame.segment.thread;
                if (frame.segment != saver
                        && thread != null
                        && ClassInits.isRunning(thread)
                        && !threads.contains(thread)) {
                    others.add(frame.segment);
                    threads.add(thread);
                }
            }
        }
        if (resident.stopping == null && !threads.isEmpty()) {
            resident.stopping = threads;
            threads.forEach(WriteBarrier::arm);
            Attention.raise();
        }
        Set<Thread> heldUp = new HashSet<>();
        do {
            resident.sparesInitialisers = false;
            for (int i = 0; i < others.size(); i++) {
                awaitStop(saver, resident, others.get(i), threads.get(i), threads, heldUp, harmless);
            }
        } while (resident.sparesInitialisers);
    }

    /**
     * A thread that waits for a class counts as runnable, and the thread that initialises the class may have been stopped. So
     * that one is let go, and afterwards all must be seen to stop again. But it may need a lock of the saver's or of a stopped
     * thread's. So a thread that is found to wait for its class counts as blocked, and in the next round it is asked at once.
     */
    private static void awaitStop(
            ThreadSegment saver,
            ResidentObject resident,
            ThreadSegment other,
            Thread thread,
            List<Thread> threads,
            Set<Thread> heldUp,
            Predicate<StackTraceElement[]> harmless) {
        for (int tries = 0; isRunning(other, thread, resident); tries++) {
            if (tries < YIELDS) {
                Thread.yield();
            } else if (harmless.test(thread.getStackTrace())) {
                return;
            } else if ((tries - YIELDS) % PAUSES == 0
                    && (tries > YIELDS || heldUp.contains(thread))
                    && ClassInits.isHeldUp(thread)) {
                heldUp.add(thread);
                return;
            } else {
                if (threads.stream().anyMatch(each -> !each.equals(thread) && ClassInits.isRunning(each))) {
                    resident.sparesInitialisers = true;
                }
                saver.pause(Limits.MILLI);
            }
        }
    }

    /** Whether the frame's thread is one that the freeze has left in a harmless call of the JDK's. */
    public static boolean runsOn(Frame frame) {
        Thread thread = frame.segment.thread;
        return thread != null
                && frame.segment != frame.resident.saver
                && isRunning(frame.segment, thread, frame.resident);
    }

    private static boolean isRunning(ThreadSegment segment, Thread thread, ResidentObject resident) {
        return segment.activeIn() == resident
                && !segment.isKeptOut()
                && (segment.isMounted() || segment.isOrdinary())
                && thread.getState() == Thread.State.RUNNABLE;
    }

    /** The saver has encoded the whole of the live state, and not just some fields. */
    public static void markWhole(ResidentObject resident) {
        resident.savesWhole = true;
    }

    public static boolean isWhole(ResidentObject resident) {
        return resident.savesWhole;
    }

    public static void thaw(ResidentObject resident) {
        resident.setFrozenBy(null);
        if (resident.sparesInitialisers) {
            resident.sparesInitialisers = false; // it is volatile, and the test spares a save two fences
        }
        List<Thread> stopped = resident.stopping;
        if (stopped != null) {
            resident.stopping = null;
            stopped.forEach(WriteBarrier::disarm);
            Attention.lower();
        }
    }

    /** For any thread, once the object is discarded and all in it but its saver are dead. */
    public static void letDeadOut(ResidentObject resident) {
        resident.frozenBy = null;
        resident.wakeSleepers();
    }

    /** Takes the lock. */
    public static void finish(ResidentObject resident) {
        ThreadSegment saver = Objects.requireNonNull(resident.saver);
        thaw(resident);
        if (resident.locks().areUsed() && BESIDE_LOCKS.get() == resident) {
            BESIDE_LOCKS.remove();
        }
        try (var _ = saver.loop().lock()) {
            countIfElsewhere(saver, resident, -1);
            saver.countSnapshots(-1);
            saver.setInsideLoad(resident.saverWasLoading);
            resident.saver = null;
            resident.frames.stir();
            resident.wakeSleepers();
        }
    }

    private static void countIfElsewhere(ThreadSegment saver, ResidentObject resident, int change) {
        if (saver.frame != null && saver.frame.resident != resident) {
            saver.frame.savesElsewhere += change;
            saver.updateActivity();
        }
    }
}
