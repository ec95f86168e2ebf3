package dev.weft.thread.call;

import dev.weft.loop.Loop;
import dev.weft.model.ThreadId;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.CallMessages.Probe;
import dev.weft.thread.head.Outcall;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.state.ResidentEntrants;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The threads that wait for another to make a body. The application has not asked for such a wait, so it must not become a
 * deadlock. Each waiter sends probes, which go from a thread to the one that it waits for: a maker, a holder of a monitor or a lock, a thread
 * that it joins, or the runner of a future.
 *
 * <p>A probe sees each wait at another time, so its return proves nothing. It sends a second. If that passes the very same
 * waits, they all held at once between the two, and the waiter is let in. Guarded by the loop lock.
 */
public final class BodyWaits {
    /** A probe that has run into a cycle of other threads ends here. */
    private static final int MOST_STEPS = 256;

    private static final Set<Class<?>> LOCKS = Set.of(ReentrantLock.class, ReentrantReadWriteLock.class);

    private static final long FIRST_PAUSE_NANOS = 2 * Limits.MILLI;
    private static final long LONGEST_PAUSE_NANOS = 500 * Limits.MILLI;

    /** One segment's wait for one other. */
    private final class Wait {
        final ThreadSegment segment;
        final ThreadSegment awaited;
        final boolean isItsTask;
        long pauseNanos = FIRST_PAUSE_NANOS;
        Loop.@Nullable Timer timer;
        boolean closesCycle;

        Wait(ThreadSegment segment, ThreadSegment awaited, boolean isItsTask) {
            this.isItsTask = isItsTask;
            this.segment = segment;
            this.awaited = awaited;
        }

        void probe() {
            timer = local.loop.schedule(pauseNanos, this::probe);
            pauseNanos = Math.min(4 * pauseNanos, LONGEST_PAUSE_NANOS);
            if (isItsTask && waitsInApplication(awaited)) {
                letIn();
            } else {
                send(0);
            }
        }

        void send(long expected) {
            follow(new Probe(segment.id, awaited.id, 0, pass(1, segment), expected));
        }

        void cameBack(Probe probe, long path) {
            if (probe.expected() == 0) {
                send(path);
            } else if (probe.expected() == path) {
                letIn();
            }
        }

        private void letIn() {
            closesCycle = true;
            segment.wake();
        }
    }

    private final LocalMember local;
    private final Application app;
    private final ThreadSegments segments;
    private final Map<ThreadSegment, Wait> waits = new HashMap<>();

    public BodyWaits(LocalMember local, Application app, ThreadSegments segments) {
        this.app = app;
        this.local = local;
        this.segments = segments;
    }

    public void register(Inbox inbox) {
        inbox.on(Probe.TAG, (_, in) -> follow(Probe.read(in)));
    }

    /** The segment waits for the object's body, until {@link #end}. Returns whether it would wait for ever. */
    boolean closesCycle(ThreadSegment segment, ResidentObject resident) {
        ThreadSegment awaited = Objects.requireNonNull(resident.awaitedForBody());
        Wait wait = waits.get(segment);
        if (wait == null || wait.awaited != awaited) {
            end(segment);
            wait = new Wait(segment, awaited, resident.entrants().isMakersTask());
            waits.put(segment, wait);
            ResidentEntrants.beginBodyWait(resident, segment);
            segment.monitors.startClock(local.loop.nanoTime());
            wait.probe();
        }
        return wait.closesCycle;
    }

    /** Does nothing if the segment is not waiting. */
    void end(ThreadSegment segment) {
        ResidentObject resident = segment.monitors.awaitedBody();
        if (resident != null) {
            resident.entrants().endBodyWait(segment);
            Objects.requireNonNull(Objects.requireNonNull(waits.remove(segment)).timer)
                    .cancel();
        }
    }

    /** Takes the probe as far as it can go on this member. */
    private void follow(Probe probe) {
        ThreadId thread = probe.thread();
        long path = probe.path();
        for (int steps = probe.steps(); thread != null && steps < MOST_STEPS; steps++) {
            ThreadSegment segment = segments.get(thread);
            if (segment != null && segment.death() != null) {
                return;
            }
            if (segment == null || !segment.hasHead()) {
                Outcall call = segment == null ? null : segment.calls.outcall();
                long next = call == null ? thread.origin() : call.target;
                if (next != local.self && !local.isGone(next)) {
                    local.send(next, new Probe(probe.waiter(), thread, steps + 1, path, probe.expected()));
                }
                return;
            }
            path = pass(path, segment);
            if (thread.equals(probe.waiter())) {
                Wait wait = waits.get(segment);
                if (wait != null) {
                    wait.cameBack(probe, path);
                }
                return;
            }
            thread = segment.monitors.blocker() != null ? segment.monitors.blocker() : parkedFor(segment);
            if (thread == null) {
                askForHolder(segment, new Probe(probe.waiter(), segment.id, steps + 1, path, probe.expected()));
            }
        }
    }

    /**
     * If the segment is blocked at a plain object's monitor, the probe goes on from the holder. The JVM tells only a thread
     * itself that it is one, so the waiter and the other threads in the same object are asked.
     */
    private void askForHolder(ThreadSegment blocked, Probe probe) {
        Object lock = blocked.monitors.plain();
        if (lock == null || blocked.thread() == null || blocked.thread().getState() != Thread.State.BLOCKED) {
            return;
        }
        Stream.concat(Stream.ofNullable(segments.get(probe.waiter())), sharingObjectWith(blocked))
                .filter(other -> other != blocked)
                .distinct()
                .forEach(other -> other.ask(() -> {
                    if (Thread.holdsLock(lock) && blocked.monitors.plain() == lock) {
                        follow(new Probe(probe.waiter(), other.id, probe.steps(), probe.path(), probe.expected()));
                    }
                }));
    }

    private static Stream<ThreadSegment> sharingObjectWith(ThreadSegment segment) {
        return Stream.ofNullable(segment.frame())
                .flatMap(frame -> frame.resident.frames.all().stream())
                .map(frame -> frame.segment);
    }

    private @Nullable ThreadId parkedFor(ThreadSegment segment) {
        ThreadId holder = lockHolderFor(segment);
        return holder != null ? holder : runnerFor(segment);
    }

    /** If the segment waits for a future with no limit: the thread that is working that out. */
    private @Nullable ThreadId runnerFor(ThreadSegment segment) {
        Thread thread = segment.thread();
        Object blocker = thread == null ? null : LockSupport.getBlocker(thread);
        if (thread == null || blocker == null || thread.getState() != Thread.State.WAITING) {
            return null;
        }
        Thread runner = app.invoking().runnerOf(blocker);
        ThreadSegment running = runner == null ? null : ThreadSegments.of(runner);
        return running == null || !running.isOn(local) ? null : running.id;
    }

    /** If the segment is parked on a lock such as a {@code ReentrantLock}: the one thread in its object that has taken any. */
    private static @Nullable ThreadId lockHolderFor(ThreadSegment segment) {
        Object lock = lockAwaitedBy(segment);
        if (lock == null) {
            return null;
        }
        List<ThreadId> holders = sharingObjectWith(segment)
                .filter(other -> other.locks().held() > 0 && lockAwaitedBy(other) != lock)
                .map(other -> other.id)
                .distinct()
                .toList();
        return holders.size() == 1 ? holders.getFirst() : null;
    }

    private static @Nullable Object lockAwaitedBy(ThreadSegment segment) {
        Object blocker = segment.thread() == null ? null : LockSupport.getBlocker(segment.thread());
        return blocker != null && LOCKS.contains(blocker.getClass().getNestHost()) ? blocker : null;
    }

    /** For a future, a latch or a Java thread, which no probe can follow. A sleep has no blocker. */
    private static boolean waitsInApplication(ThreadSegment segment) {
        Thread thread = segment.thread();
        return thread != null
                && !segment.isBlocked()
                && segment.monitors.blocker() == null
                && (thread.getState() == Thread.State.WAITING || LockSupport.getBlocker(thread) != null);
    }

    /** Adds the segment's present wait to a path. Never 0. */
    private static long pass(long path, ThreadSegment segment) {
        long mixed = (path * 31 + segment.id.hashCode()) * 0x9E3779B97F4A7C15L + segment.monitors.awaitingSinceNanos();
        return mixed == 0 ? 1 : mixed;
    }
}
