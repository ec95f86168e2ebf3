package dev.weft.thread.state;

import dev.weft.loop.HiddenInterrupts;
import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.spi.InterruptWatch;
import dev.weft.spi.Signals;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.jvm.InterruptWatches;
import dev.weft.thread.message.Baggage;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A thread's {@link Signals} on one member. This is a lazy part of a {@link ThreadSegment}, and is null for a thread that has had no cancel,
 * and has no deadline or child. It travels with the head, and only the head's member keeps a timer. Guarded by the loop lock.
 */
public final class SegmentSignals extends Signals {
    // The head's bytes have, in turn: the time that is left until the base, or 0 for none; the cluster time at which
    // it left; whether an entry may have to end before that base; and what pack() gave.
    private static final int LEFT = 0;
    private static final int SENT = LEFT + Long.BYTES;
    private static final int URGENT = SENT + Long.BYTES;
    private static final int REST = URGENT + 1;

    /** No head does anything after it has been without a segment for this long; see {@code Progress.afterPassing}. */
    private static final long PASSING_NANOS = 600 * Limits.MILLI;

    /** What the head has brought, until something here needs it. On most hops nothing does, and it goes on as it came. */
    private byte @Nullable [] unopened;

    /** The times in that count from this one, which is when the next limit is due. */
    private long baseNanos = NEVER;

    /** Whether the head has taken the status and the timer away. */
    private boolean isAway;

    private ThreadSegment segment;
    private Loop.@Nullable Timer timer;
    private long timerNanos = NEVER;

    /** The clock is read once for each use of this part, since a hop needs the time in many places. */
    private long nowNanos;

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

    /** A dead thread has left one of its calls to another member. An ordinary one lives on, with the signals that it last had here. */
    static void callFailed(ThreadSegment segment) {
        SegmentSignals part = segment.signals;
        if (part != null && segment.isOrdinary()) {
            if (part.isAway) {
                part.isAway = false;
                part.showAgain();
            }
            if (segment.outcall() == null) {
                part.endOthersScopes();
            }
        }
    }

    /** The interrupt that woke a dead thread has been taken back, and with it the status of the thread's own signals. */
    static void wakingIsOver(ThreadSegment segment) {
        SegmentSignals part = segment.signals;
        if (part != null && segment.isOrdinary() && !part.isAway) {
            part.showAgain();
        }
    }

    /** Comes before the head leaves. Empty if it has nothing to take along. */
    public byte[] depart() {
        byte[] packed = unopened;
        if (packed == null) {
            packed = close();
        } else {
            nowNanos = segment.loop().heldNanos();
        }
        refreshAt(NEVER);
        isAway = true;
        if (packed.length > 0) {
            Bytes.setI64(packed, LEFT, baseNanos == NEVER ? 0 : Math.max(1, baseNanos - nowNanos));
            Bytes.setI64(packed, SENT, segment.local.membership.toLatestClusterTime(nowNanos));
        }
        return packed;
    }

    private byte[] close() {
        refresh();
        baseNanos = timerNanos;
        long[] numbers = pack(segment.transaction() != null, baseNanos == NEVER ? nowNanos : baseNanos);
        if (numbers.length == 0) {
            return Bytes.NONE;
        }
        Out out = new Out().i64(0).i64(0).bool(mayEndEntry());
        Baggage.writeNumbers(out, numbers);
        return out.toBytes();
    }

    /**
     * Whether a head that has just brought these signals needs no timer for as long as it can stay without a segment, and no look
     * before it takes a free monitor.
     */
    public static boolean mayPass(byte[] packed, LocalMember local) {
        return packed[URGENT] == 0 && (Bytes.i64(packed, LEFT) == 0 || nanosLeft(packed, local, 0) > PASSING_NANOS);
    }

    /** The same for a segment whose frame is attempted. Nothing here may have needed the signals since the head brought them. */
    public boolean mayPass() {
        byte[] packed = unopened;
        return packed != null
                && packed[URGENT] == 0
                && (baseNanos == NEVER || baseNanos - segment.loop().heldNanos() > PASSING_NANOS);
    }

    /** Such a head leaves, after a stay of that long. */
    public static void pass(byte[] packed, LocalMember local, long stayNanos) {
        if (Bytes.i64(packed, LEFT) != 0) {
            Bytes.setI64(packed, LEFT, Math.max(1, nanosLeft(packed, local, stayNanos)));
        }
        Bytes.setI64(packed, SENT, local.membership.toLatestClusterTime(local.loop.heldNanos()));
    }

    private static long nanosLeft(byte[] packed, LocalMember local, long stayNanos) {
        long journey = local.membership.nanosSince(Bytes.i64(packed, SENT), local.loop.heldNanos());
        return Bytes.i64(packed, LEFT) - Math.max(journey, stayNanos);
    }

    /** Comes once the segment has the head and its status. */
    public static void arrive(ThreadSegment segment, byte[] packed) {
        if (segment.isDead()) {
            return;
        }
        if (packed.length == 0) {
            segment.signals = null;
        } else if (segment.signals == null) {
            segment.signals = new SegmentSignals(segment);
            segment.signals.take(packed, true);
        } else {
            segment.signals.take(packed, false);
        }
    }

    /** A member that has known the limits keeps its own time for them, so that short journeys count too. */
    private void take(byte[] packed, boolean isNew) {
        isAway = false;
        nowNanos = segment.loop().nanoTime();
        if (unopened == null || !Arrays.equals(unopened, URGENT, unopened.length, packed, URGENT, packed.length)) {
            open();
            long left = Bytes.i64(packed, LEFT);
            baseNanos = left == 0 ? NEVER : nowNanos + left - journeySince(Bytes.i64(packed, SENT));
            unopened = packed;
            if (!isNew || packed[URGENT] != 0) {
                refresh();
                return;
            }
        }
        refreshAt(baseNanos);
    }

    /** Only the time that has certainly passed counts, so that no deadline comes early. */
    private long journeySince(long sent) {
        Membership membership = segment.local.membership;
        return Math.max(0, membership.nanosSince(sent, nowNanos));
    }

    private void open() {
        if (unopened != null) {
            unpack(
                    Baggage.readNumbers(new In(unopened, REST, unopened.length - REST)),
                    baseNanos == NEVER ? nowNanos : baseNanos);
            unopened = null;
        }
    }

    /** Whether it has a signal, or is in the wait of a {@code tryLock}. */
    public boolean isUrgent() {
        return mayEndEntry();
    }

    /** Comes before each try to take the monitor. A load is not the thread's own work, so no signal ends it. */
    public void checkEntry(Ref object, boolean isTaken) {
        boolean isDue = timerNanos != NEVER && segment.loop().heldNanos() - timerNanos >= 0;
        if ((isDue || mayEndEntry()) && !segment.isInsideLoad() && endsEntry(segment.monitorName(object), isTaken)) {
            throw new CancellationException(
                    "thread " + segment.id + " was cancelled before it had the monitor of " + object);
        }
    }

    @Override
    protected <T> T locked(Supplier<T> action) {
        try (var _ = segment.loop().lock()) {
            nowNanos = segment.loop().nanoTime();
            open();
            return action.get();
        }
    }

    @Override
    protected long nowNanos() {
        return nowNanos;
    }

    /** A dead thread is woken by an interrupt, which is no signal. Only an ordinary one has signals again afterwards. */
    @Override
    protected boolean status(boolean expected) {
        Thread running = segment.thread;
        Death death = segment.death();
        boolean saysNothing = death != null && (!segment.isOrdinary() || isAway || death.isWaking());
        return saysNothing
                ? expected
                : segment.isInterrupted() || (running != null && HiddenInterrupts.isInterrupted(running));
    }

    /** A status that is set while the head is elsewhere follows that as an interrupt. */
    @Override
    protected boolean isStatusExplained() {
        return segment.isInterrupting() || isAway;
    }

    @Override
    protected @Nullable Thread threadOutsideRuntime() {
        return segment.isBlocked() ? null : segment.thread;
    }

    @Override
    protected void setStatus(boolean set) {
        if (set) {
            InterruptWatch innermost = watch;
            if (innermost != null && segment.thread != null) {
                InterruptWatches.renew(innermost, segment.thread);
            }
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
        if (segment.place() == Monitor.Place.QUEUED || segment.awaitedBody() != null || segment.awaitedHold() != null) {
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
