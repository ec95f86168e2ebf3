package dev.weft.thread.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who may hold the application's own locks in a {@link ResidentObject}, such as a {@code ReentrantLock} in one of its fields.
 * {@link AppLocks} is the thread's side.
 *
 * <p>This is a {@link LazyPart}, since any thread in the object may make it without the loop lock, in {@link #noteUse}. All other
 * writes are under the lock.
 */
public final class ResidentLocks {
    /** Stands in for a missing part. Nothing writes to it. */
    static final ResidentLocks NONE = new ResidentLocks();

    private static final AtomicReferenceFieldUpdater<ResidentObject, @Nullable ResidentLocks> PART =
            AtomicReferenceFieldUpdater.newUpdater(ResidentObject.class, ResidentLocks.class, "locks");

    private volatile boolean used;

    /** What a thread's ended calls have done in the object while it held a private lock. */
    private static final class Pin {
        /** The fields that the lock may be in. */
        long fields;

        long read;
        boolean isMisled;
    }

    /** The threads that may hold a private lock in the object between their calls. */
    private Map<ThreadSegment, Pin> pinners = Map.of();

    /** Whether an undoing has ever looked for {@linkplain UndoneReads misled} threads. Until then a new frame need not. */
    private boolean hasMisled;

    private volatile List<Frame> misledLockers = List.of();

    /** Dead threads that may hold a private lock or monitor which an undoing has replaced with a free one. */
    private volatile List<ThreadSegment> holdersOfOldLocks = List.of();

    private ResidentLocks() {}

    private static ResidentLocks inflate(ResidentObject resident) {
        return LazyPart.of(resident, PART, ResidentLocks::new);
    }

    /** Code in the object is about to leave a private lock. */
    public static void noteUse(ResidentObject resident) {
        if (!resident.locks().used) {
            inflate(resident).used = true;
        }
    }

    /** Whether code in the object has left a private lock. Entering a plain object's method is not reported. Needs no lock. */
    boolean areUsed() {
        return used;
    }

    /** The frame ends while its thread holds a private lock. */
    public static void addPinner(Frame frame) {
        ResidentLocks part = inflate(frame.resident);
        if (part.pinners.isEmpty()) {
            part.pinners = new LinkedHashMap<>(2);
        }
        Pin pin = part.pinners.computeIfAbsent(frame.segment, _ -> new Pin());
        pin.fields |= frame.touched() | frame.readOnly;
        pin.read |= UndoneReads.readBy(frame);
        pin.isMisled |= frame.locks().isMisled();
    }

    /** These fields are undone. Returns the pinners, but for the saver, that may have read one. */
    static List<ThreadSegment> misleadPinners(ResidentObject resident, ThreadSegment saver, long fields) {
        ResidentLocks part = inflate(resident);
        part.hasMisled = true;
        List<ThreadSegment> misled = new ArrayList<>();
        part.pinners.forEach((segment, pin) -> {
            if (segment != saver && (pin.read & fields) != 0) {
                pin.isMisled = true;
                misled.add(segment);
            }
        });
        return misled;
    }

    /** The call has a private lock, under which it may have read what is now undone. */
    static void addMisledLocker(Frame frame) {
        ResidentLocks part = inflate(frame.resident);
        part.misledLockers = Stream.concat(part.misledLockers.stream(), Stream.of(frame))
                .distinct()
                .toList();
    }

    /** Needs no lock. */
    public boolean hasMisledLockers() {
        return !misledLockers.isEmpty();
    }

    /** The fields that those calls may have changed by what they read. One that is done with its lock, or has left, is not asked again. */
    public long touchedByMisledLockers() {
        long fields = 0;
        for (Frame frame : misledLockers) {
            boolean mayBeUnsaved = frame.isDead() || frame.resident.frames.contains(frame);
            fields |= mayBeUnsaved ? FrameLocks.undoneUnderLock(frame) & frame.touched() : 0;
        }
        misledLockers = misledLockers.stream()
                .filter(frame -> frame.resident.frames.contains(frame) && FrameLocks.undoneUnderLock(frame) != 0)
                .toList();
        return fields;
    }

    boolean hasMisled() {
        return hasMisled;
    }

    boolean isMisledPinner(ThreadSegment segment) {
        Pin pin = pinners.get(segment);
        return pin != null && pin.isMisled;
    }

    /** The segment must be a pinner. */
    public void removePinner(ThreadSegment segment) {
        pinners.remove(segment);
    }

    Set<ThreadSegment> pinners() {
        return pinners.keySet();
    }

    /** Whether another thread than that one may hold a private lock in one of those fields between its calls. */
    public boolean isPinnedBeside(ThreadSegment segment, long fields) {
        return pinners.entrySet().stream()
                .anyMatch(pin -> pin.getKey() != segment && (pin.getValue().fields & fields) != 0);
    }

    public static void addHoldersOfOldLocks(ResidentObject resident, List<ThreadSegment> segments) {
        inflate(resident).refreshHoldersOfOldLocks(segments);
    }

    /** Forgets the holders that have stopped, and adds these. */
    private void refreshHoldersOfOldLocks(List<ThreadSegment> segments) {
        List<ThreadSegment> all = new ArrayList<>(holdersOfOldLocks);
        all.removeIf(known -> known.frame == null && known.locks.held() <= 0);
        all.addAll(segments);
        holdersOfOldLocks = all;
    }

    /** Needs no lock. */
    public boolean mayHaveOldLocks() {
        return !holdersOfOldLocks.isEmpty();
    }

    /** Whether a dead thread may run under its old lock. One that queues for a JVM monitor may be waiting for the asker. */
    public boolean isOldLockInUse() {
        if (mayHaveOldLocks()) {
            refreshHoldersOfOldLocks(List.of());
        }
        return holdersOfOldLocks.stream()
                .anyMatch(segment -> segment.thread == null || segment.thread.getState() != Thread.State.BLOCKED);
    }
}
