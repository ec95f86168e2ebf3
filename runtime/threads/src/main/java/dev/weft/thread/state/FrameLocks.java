package dev.weft.thread.state;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * What a call does with the application's own locks: private locks, monitors of plain objects, stamps and permits.
 *
 * <p>This is a {@link LazyPart}. The frame's own thread makes and writes it without the lock. So does an undoer, in
 * {@link #mislead}. Each of those two sets its own volatile flag and then reads the other's, so one sees the other.
 */
public final class FrameLocks {
    /** Stands in for a missing part. Nothing writes to it. */
    static final FrameLocks NONE = new FrameLocks();

    private static final AtomicReferenceFieldUpdater<Frame, @Nullable FrameLocks> PART =
            AtomicReferenceFieldUpdater.newUpdater(Frame.class, FrameLocks.class, "locks");

    /** The call has begun to wait on a private lock or its condition, and has not left that lock since. */
    private volatile boolean waitsPrivately;

    /** Writes in the object have been undone since the call last asked for a private lock. */
    private volatile boolean mayHaveReadUndone;

    /** The fields that the call may have read, and that were undone while it had a private lock. */
    private volatile long undoneUnderLock;

    /** What the thread's later frames in the object, which have ended, may have read or changed. Under the lock. */
    private long usedByCallbacks;

    private boolean usesStamps;

    /** How many monitors of plain objects the call has entered, or is entering. It may be too high, never too low. */
    private int plainMonitors;

    private @Nullable Set<Semaphore> permits;
    private List<Borrowing> borrowings = List.of();

    /**
     * One acquisition that a {@code finally} will release.
     *
     * @param name what the code calls the semaphore
     * @param method the one with that {@code finally}
     * @param count the permits that the thread has yet to release
     */
    public record Borrowing(Semaphore semaphore, String name, String method, int count) {}

    private FrameLocks() {}

    private static FrameLocks inflate(Frame frame) {
        return LazyPart.of(frame, PART, FrameLocks::new);
    }

    /** The semaphores that the call may have borrowed from, or null if it has taken no permit. Only its own thread looks into the set. */
    public @Nullable Set<Semaphore> permits() {
        return permits;
    }

    public static void setPermits(Frame frame, @Nullable Set<Semaphore> borrowed) {
        inflate(frame).permits = borrowed;
    }

    /** Oldest first. Only the call's own thread uses these. */
    public List<Borrowing> borrowings() {
        return borrowings;
    }

    public static void setBorrowings(Frame frame, List<Borrowing> open) {
        inflate(frame).borrowings = open;
    }

    public static void useStamps(Frame frame) {
        inflate(frame).usesStamps = true;
    }

    /** Neither a permit nor a stamp has an owner, so only the call's own code can give one back. */
    public boolean mayHavePermitsOrStamps() {
        return permits != null || usesStamps;
    }

    public static void countPlainMonitors(Frame frame, int change) {
        forgetEndedSection(frame);
        inflate(frame).plainMonitors += change;
    }

    /** For the frame's own thread, or under the lock if that is parked or has long been stuck. Permits and stamps do not count. */
    public static boolean mayHoldPrivateLock(Frame frame) {
        return frame.locks().plainMonitors > 0 || (frame.segment != null && frame.segment.locks.held() > 0);
    }

    /** Under the lock. It may be out of date for a thread that runs. */
    public static boolean mayHavePlainMonitor(ThreadSegment segment) {
        for (Frame frame = segment.frame; frame != null; frame = frame.outer) {
            if (frame.locks().plainMonitors > 0) {
                return true;
            }
        }
        return false;
    }

    /** As {@link #mayHoldPrivateLock}, with permits and stamps. A new copy of the object would have all of those free. */
    public static boolean mayExcludeOthers(Frame frame) {
        return mayHoldPrivateLock(frame) || frame.locks().mayHavePermitsOrStamps();
    }

    /** Whether that holds for any of the segment's frames. For its own thread. */
    public static boolean anyMayExcludeOthers(ThreadSegment segment) {
        return !objectsWithLocks(segment).isEmpty();
    }

    /** The objects in which the segment's open frames may hold a private lock. */
    static Set<ResidentObject> objectsWithLocks(ThreadSegment segment) {
        Set<ResidentObject> objects = Set.of();
        for (Frame frame = segment.frame; frame != null; frame = frame.outer) {
            if (mayExcludeOthers(frame)) {
                if (objects.isEmpty()) {
                    objects = new LinkedHashSet<>();
                }
                objects.add(frame.resident);
            }
        }
        return objects;
    }

    /** The call is about to take a private lock, and will read under that what it may wait for. */
    public static void locksPrivately(Frame frame) {
        forgetEndedSection(frame);
        if (frame.locks().mayHaveReadUndone) {
            frame.locks().mayHaveReadUndone = false;
        }
    }

    /** Under the lock: these fields are undone, and the call may have read them under a private lock that it still has. */
    static void addUndoneUnderLock(Frame frame, long fields) {
        long earlier = frame.locks().undoneUnderLock;
        inflate(frame).undoneUnderLock = earlier | fields;
        ResidentLocks.addMisledLocker(frame);
    }

    /** Those fields, until the call has left its private locks and saved what it wrote under them. */
    static long undoneUnderLock(Frame frame) {
        long fields = frame.locks().undoneUnderLock;
        return fields != 0 && (mayHoldPrivateLock(frame) || frame.saves().owed() != 0 || frame.isDead()) ? fields : 0;
    }

    private static void forgetEndedSection(Frame frame) {
        if (frame.locks().undoneUnderLock != 0 && undoneUnderLock(frame) == 0) {
            frame.locks().undoneUnderLock = 0;
        }
    }

    /** The call is about to wait on a private lock or its condition. It fails if what it waits for may be undone. */
    public static void beginPrivateWait(Frame frame) {
        FrameLocks part = inflate(frame);
        part.waitsPrivately = true;
        if (part.mayHaveReadUndone) {
            try (var _ = frame.segment.loop().lock()) {
                frame.segment.kill("it was about to wait inside " + frame.ref() + " when writes there were undone");
            }
            frame.segment.checkAlive();
        }
    }

    public void endPrivateWait() {
        if (waitsPrivately) {
            waitsPrivately = false;
        }
    }

    public long usedByCallbacks() {
        return usedByCallbacks;
    }

    static void addUsedByCallbacks(Frame frame, long fields) {
        inflate(frame).usedByCallbacks |= fields;
    }

    boolean isMisled() {
        return mayHaveReadUndone;
    }

    /** Under the lock: the thread may have read an undone field. Returns whether the call waits where no undoing can wake it. */
    static boolean mislead(Frame frame) {
        FrameLocks part = inflate(frame);
        part.mayHaveReadUndone = true;
        return part.waitsPrivately;
    }
}
