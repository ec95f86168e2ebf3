package dev.weft.thread.state;

import dev.weft.loop.HiddenInterrupts;
import dev.weft.loop.Loop;
import dev.weft.model.ThreadId;
import dev.weft.spi.Signals;
import java.util.Arrays;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A thread's {@link Signals} on one member. This is a lazy part of a {@link ThreadSegment}, and is null for a thread that has had no cancel,
 * and has no deadline or child. It travels with the head, and only the head's member keeps a timer. Guarded by the loop lock.
 */
public final class SegmentSignals extends Signals {
    /** Cluster times make a journey seem longer than it was. So this much of it is not counted, lest a deadline come early. */
    private static final long CLOCK_ERROR_NANOS = 100_000_000;

    private ThreadSegment segment;
    private Loop.@Nullable Timer timer;
    private long timerNanos = NEVER;

    private SegmentSignals(ThreadSegment segment) {
        this.segment = segment;
    }

    /** Makes the part if it is missing. The segment must have the head. Takes the lock. */
    public static SegmentSignals of(ThreadSegment segment) {
        try (var _ = segment.loop().lock()) {
            if (segment.signals == null) {
                segment.signals = new SegmentSignals(segment);
            }
            return segment.signals;
        }
    }

    /** An ordinary thread that has failed goes on under a new ID, and may still be in its scopes. */
    public static void passOn(ThreadSegment dead, ThreadSegment next) {
        try (var _ = next.loop().lock()) {
            SegmentSignals part = dead.signals;
            if (part != null && dead.loop() == next.loop()) {
                dead.signals = null;
                next.signals = part;
                part.segment = next;
                part.refresh();
            }
        }
    }

    /** Comes before the head leaves. */
    public long[] depart() {
        refresh();
        refreshAt(NEVER);
        long[] packed = pack(segment.transaction() != null);
        if (packed.length == 0) {
            return packed;
        }
        long[] withTime = Arrays.copyOf(packed, packed.length + 1);
        withTime[packed.length] = segment.local.membership.toClusterTime(nowNanos());
        return withTime;
    }

    /** Comes once the segment has the head and its status. */
    public static void arrive(ThreadSegment segment, long[] packed) {
        if (segment.isDead()) {
            return;
        }
        if (packed.length == 0) {
            segment.signals = null;
        } else {
            SegmentSignals part = of(segment);
            long since = -segment.local.membership.nanosUntil(packed[packed.length - 1], part.nowNanos());
            part.unpack(Arrays.copyOf(packed, packed.length - 1), Math.max(0, since - CLOCK_ERROR_NANOS));
            part.refresh();
        }
    }

    /** Comes before each try to take the monitor. A load is not the thread's own work, so no signal ends it. */
    public void checkEntry(ResidentObject resident, boolean isTaken) {
        if (!segment.isInsideLoad() && endsEntry(segment.monitorName(resident), isTaken)) {
            throw new CancellationException(
                    "thread " + segment.id + " was cancelled before it had the monitor of " + resident.ref);
        }
    }

    @Override
    protected <T> T locked(Supplier<T> action) {
        try (var _ = segment.loop().lock()) {
            return action.get();
        }
    }

    @Override
    protected long nowNanos() {
        return segment.loop().nanoTime();
    }

    /** A dead thread is woken by an interrupt, which is no signal. */
    @Override
    protected boolean status(boolean expected) {
        Thread running = segment.thread;
        return segment.isDead()
                ? expected
                : segment.isInterrupted() || (running != null && HiddenInterrupts.has(running));
    }

    @Override
    protected void setStatus(boolean set) {
        if (set) {
            segment.interruptJavaThread();
        } else {
            segment.clearInterrupt();
        }
    }

    @Override
    protected void refreshAt(long nanos) {
        long due = segment.isDead() && !segment.isOrdinary() ? NEVER : nanos;
        if (due == timerNanos) {
            return;
        }
        if (timer != null) {
            timer.cancel();
        }
        timerNanos = due;
        timer = due == NEVER ? null : segment.loop().schedule(Math.max(1, due - nowNanos()), this::timeIsUp);
    }

    private void timeIsUp() {
        timer = null;
        timerNanos = NEVER;
        if (!segment.isDead() || segment.isOrdinary()) {
            refresh();
            wakeIfQueued();
        }
    }

    /** Setting the status wakes the thread, but it may have been set already. */
    public void wakeIfQueued() {
        if (segment.place() == Monitor.Place.QUEUED) {
            segment.wake();
        }
    }

    @Override
    protected void cancelChild(Child child) {
        segment.upcalls.cancelChild(new ThreadId(child.origin(), child.number()));
    }

    @Override
    protected boolean hasEnded(Child child) {
        return segment.upcalls.hasEnded(new ThreadId(child.origin(), child.number()));
    }
}
