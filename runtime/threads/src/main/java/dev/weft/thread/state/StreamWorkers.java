package dev.weft.thread.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The other threads that work on one frame's parallel streams; see {@link StreamStep}. */
public final class StreamWorkers {
    /** The last {@link SegmentVoucher#binding}. */
    private static final AtomicLong BINDINGS = new AtomicLong();

    /** How many of the JDK's pieces of those streams they are running. */
    private final AtomicInteger running = new AtomicInteger();

    /** One has run while the call's caller may have had its error. */
    private volatile boolean ranLate;

    /** One has claimed the parts, so that the write barrier sees each change that woven code makes to them. */
    private volatile boolean claimed;

    /** The frame was part of a hold, and has ended. Only an operation that has thrown can have pieces left then. */
    private volatile boolean leftItsHold;

    /** Those that are bound to the call. Guarded by the loop lock. */
    private final List<ThreadSegment> bound = new ArrayList<>(0);

    StreamWorkers() {}

    private static StreamWorkers of(Frame forked) {
        return Objects.requireNonNull(forked.tasks().workers);
    }

    // Stores that no barrier sees

    /**
     * A worker begins a piece, and must {@link #end} it. False if it must not run that, since the frame has left, and has failed or may be undone.
     * It counts itself and then looks, and a leaving frame does the reverse.
     */
    public static boolean begin(Frame waiting) {
        of(waiting).running.incrementAndGet();
        return !of(waiting).leftItsHold
                && !waiting.failure().hasLeftDead()
                && !FrameTasks.callOf(waiting).failure().hasLeftDead();
    }

    public static void end(Frame waiting) {
        if (FrameFailure.mayHaveFailed(waiting)) {
            of(waiting).ranLate = true;
        }
        of(waiting).running.decrementAndGet();
    }

    /** Under the lock: the frame ends. The JDK passes one piece's exception on while the others still run. */
    static void left(Frame frame) {
        if (anyOf(frame) && frame.isInHold()) {
            of(frame).leftItsHold = true;
            frame.resident.addAbandoned(anyRunFor(frame) ? frame.reachable() : 0);
        }
    }

    public static void markClaimed(Frame waiting) {
        of(FrameTasks.callOf(waiting)).claimed = true;
    }

    /** Whether the frame has ever come to a parallel stream, or awaited a task. */
    public static boolean anyOf(Frame frame) {
        return frame.tasks().workers != null;
    }

    public static boolean anyRunFor(Frame frame) {
        return anyOf(frame) && of(frame).running.get() > 0;
    }

    /** For a frame that may have failed: the fields into whose parts its workers may since have stored with no barrier. */
    public static long unseenStores(Frame frame) {
        if (!anyOf(frame) || !(anyRunFor(frame) || of(frame).ranLate)) {
            return 0;
        }
        boolean areSeen =
                of(FrameTasks.callOf(frame)).claimed && frame.updates().inputs().isEmpty();
        return areSeen ? 0 : frame.reachable();
    }

    // Bound workers. All of this runs under the loop lock.

    static void bind(ThreadSegment worker, Frame call) {
        of(call).bound.add(worker);
        Lifetime lifetime = Objects.requireNonNull(worker.lifetime);
        lifetime.boundTo = new ArrayList<>(lifetime.boundTo);
        lifetime.boundTo.add(call);
        worker.setBinding(BINDINGS.incrementAndGet(), worker.loop().heldNanos());
    }

    static void unbind(ThreadSegment worker, Frame call) {
        of(call).bound.remove(worker);
        List<Frame> calls = Objects.requireNonNull(worker.lifetime).boundTo;
        calls.remove(call);
        if (calls.isEmpty()) {
            worker.setBinding(0, 0);
        }
    }

    static boolean isRunning(Frame call) {
        return call.resident.frames.contains(call);
    }

    /** The workers that are bound to the thread's calls here. */
    public static List<ThreadSegment> boundTo(ThreadSegment thread) {
        List<ThreadSegment> workers = new ArrayList<>(0);
        for (Frame frame = thread.frame; frame != null; frame = frame.outer) {
            if (anyOf(frame)) {
                workers.addAll(of(frame).bound);
            }
        }
        return workers;
    }

    /** The threads to whose running calls the worker is bound. It has several only while it helps a pool in the middle of a step. */
    public static List<ThreadSegment> leadersOf(ThreadSegment worker) {
        return worker.lifetime == null || worker.lifetime.boundTo.isEmpty()
                ? List.of()
                : worker.lifetime.boundTo.stream()
                        .filter(StreamWorkers::isRunning)
                        .map(call -> call.segment)
                        .toList();
    }

    /** Whether the worker is that thread, or is bound to it by way of any others. */
    static boolean follows(ThreadSegment worker, ThreadSegment thread) {
        return worker == thread || leadersOf(worker).stream().anyMatch(leader -> follows(leader, thread));
    }

    public static void kill(ThreadSegment worker, ThreadSegment dead) {
        worker.kill("it worked on a parallel stream or a future, whose "
                + Objects.requireNonNull(dead.death).describe(dead.id));
    }

    /** Comes before a frame leaves, without the lock. A dead one's caller gets no error until its workers' nodes know of the death. */
    public static void leaving(Frame frame) {
        if (anyOf(frame) && frame.isDead()) {
            frame.segment.block(() -> !Death.isUntold(frame.segment));
        }
    }
}
