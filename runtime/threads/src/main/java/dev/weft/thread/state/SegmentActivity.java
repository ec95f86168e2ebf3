package dev.weft.thread.state;

import dev.weft.loop.Loop;
import dev.weft.loop.VirtualThreads;
import dev.weft.thread.base.Limits;
import dev.weft.thread.jvm.ClassInits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the object in which a segment may be running code, so that a saver knows whom to stop, and keeps the segment
 * out while that object is frozen. {@link Snapshots} is the saver's side. This is a layer of every {@link ThreadSegment}.
 *
 * <pre>
 * activeIn  suspended
 * null      no         Inactive: it has no frame here, waits in the runtime, or saves another object. Savers ignore it.
 * object    no         Active: it is in that object's list, {@link FrameSet#active}, and a saver waits for it to stop.
 * object    yes        Suspended: it left its carrier with nothing to save. It is in no list, and cannot run.
 *
 * inactive  -> active       {@link #updateActivity}, after each step and each change of the innermost frame
 * active    -> inactive     the same
 * active    -> suspended    {@link #unmounted}, {@link FrameSet#setAside}
 * suspended -> active       {@link #tryMount}, unless the object is frozen
 * </pre>
 *
 * <p>Those two change under the lock, and {@code activeIn} is null or the object of the innermost frame. The other two are
 * written without the lock, by whoever runs the segment, and tell a saver that an active segment has stopped:
 *
 * <ul>
 *   <li>{@code mounted}: its virtual thread is on a carrier. It is not set for one
 *       of the application's own threads, which a saver must take to be running.
 *   <li>{@code keptOut}: its thread waits in {@link #awaitSaver}.
 * </ul>
 *
 * <p>The segment publishes that it runs and then reads {@code frozenBy}. A saver publishes {@code frozenBy} and then reads
 * those flags. Each has a fence between the two, so one sees the other. All other stores to these fields need none, and have none,
 * since a fence waits for every earlier store that has missed the cache. The lock orders a claim and a segment's turning active.
 */
public abstract sealed class SegmentActivity extends SegmentLoading implements Loop.Gate permits SegmentParking {
    private static final long FIRST_NAP_NANOS = 20_000;

    private static final VarHandle ACTIVE_IN =
            OwnFields.handle(MethodHandles.lookup(), "activeIn", ResidentObject.class);
    private static final VarHandle MOUNTED = OwnFields.handle(MethodHandles.lookup(), "mounted", boolean.class);

    private volatile @Nullable ResidentObject activeIn;
    private volatile boolean mounted;
    private volatile boolean keptOut;

    // Only FrameSet writes these three.

    boolean suspended;

    @Nullable
    ThreadSegment nextActive;

    @Nullable
    ThreadSegment previousActive;

    private ThreadSegment segment() {
        return (ThreadSegment) this;
    }

    public final @Nullable ResidentObject activeIn() {
        return activeIn;
    }

    /** The next in the list {@link FrameSet#active}. */
    public final @Nullable ThreadSegment nextActive() {
        return nextActive;
    }

    public final boolean isMounted() {
        return mounted;
    }

    /** Whether its Java thread may be on a carrier. Under the lock. */
    public final boolean mayBeRunning() {
        return segment().thread != null && (mounted || segment().isOrdinary());
    }

    final boolean isKeptOut() {
        return keptOut;
    }

    final boolean isOffItsCarrier() {
        return !mounted && !suspended && !segment().isOrdinary();
    }

    /** Under the lock. */
    final void updateActivity() {
        ThreadSegment segment = segment();
        ResidentObject before = activeIn;
        Frame frame = segment.frame;
        ResidentObject now = segment.isBlocked() || frame == null || frame.savesElsewhere > 0 ? null : frame.resident;
        if (before != now) {
            if (before != null) {
                before.deactivate(segment);
            }
            if (now != null) {
                now.activate(segment);
            }
            ACTIVE_IN.setRelease(this, now);
        }
    }

    /** Whether another thread is reading or restoring the whole state of the object that this one runs in. */
    public final boolean mustKeepOut() {
        ResidentObject resident = activeIn;
        if (resident == null) {
            return false;
        }
        ThreadSegment freezer = resident.frozenBy;
        return freezer != null
                && freezer != this
                && !(resident.sparesInitialisers && ClassInits.isRunning(Objects.requireNonNull(segment().thread)));
    }

    /** Waits for as long as the thread {@link #mustKeepOut}. Returns whether it had to. */
    public final boolean awaitSaver() {
        boolean waited = false;
        // It looks again after clearing the flag: a saver that has seen the flag must not find the thread running on.
        while (mustKeepOut()) {
            keptOut = true;
            if (Thread.currentThread().isVirtual() && VirtualThreads.gateOf(Thread.currentThread()) == null) {
                napWhileKeptOut();
            } else {
                do {
                    Thread.yield();
                } while (mustKeepOut());
            }
            keptOut = false;
            waited = true;
        }
        return waited;
    }

    /** The JDK's scheduler runs threads that yield ahead of one that wakes, so they would keep a virtual saver off its carriers for good. */
    private void napWhileKeptOut() {
        boolean interrupted = false;
        for (long nap = FIRST_NAP_NANOS; mustKeepOut(); nap = Math.min(2 * nap, Limits.MILLI)) {
            interrupted |= Thread.interrupted();
            LockSupport.parkNanos(nap);
        }
        LockSupport.unpark(Thread.currentThread()); // a nap may have used the application's permit
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public final boolean isRunBy(Thread thread) {
        return segment().thread == thread;
    }

    /** Its Java thread gives it up, and may stay on its carrier for a while. */
    final void threadLeaves() {
        MOUNTED.setRelease(this, false);
    }

    @Override
    public final boolean tryMount() {
        if (activeIn == null) {
            MOUNTED.setRelease(this, true);
            return true;
        }
        if (suspended && mustKeepOut()) {
            return false;
        }
        mounted = true;
        // A saver suspends a segment only under the lock, and only while the object is frozen.
        boolean frozen = mustKeepOut();
        if (!frozen && suspended) {
            try (var _ = segment().loop().lock()) {
                Objects.requireNonNull(activeIn).frames.resume(segment());
            }
        }
        if (frozen || mustKeepOut()) {
            unmounted();
            return false;
        }
        return true;
    }

    /** It stays active, and is not suspended. */
    @Override
    public final void blocked() {
        MOUNTED.setRelease(this, false);
    }

    @Override
    public final void unmounted() {
        MOUNTED.setRelease(this, false);
        ResidentObject resident = activeIn;
        if (resident != null) {
            ThreadSegment segment = segment();
            try (var _ = segment.loop().lock()) {
                if (resident.saver != segment
                        && Objects.requireNonNull(segment.frame).hasNothingToSave()) {
                    resident.frames.suspend(segment);
                }
            }
        }
    }

    /** A saver that yields would otherwise keep its object frozen for a whole trip through the ready queue. */
    @Override
    public final boolean isUrgent() {
        return segment().contended > 0 || snapshots() > 0;
    }
}
