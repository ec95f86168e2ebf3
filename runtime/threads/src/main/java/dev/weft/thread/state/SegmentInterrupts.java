package dev.weft.thread.state;

import dev.weft.loop.SocketWaits;
import dev.weft.spi.InterruptWatch;
import dev.weft.thread.head.InterruptLog;
import dev.weft.thread.head.ReportTrail;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A thread's interrupt status on one member, and the waits outside the runtime during which that is kept off its Java thread. This is a
 * layer of every {@link ThreadSegment}. Its two parts are made and written under the loop lock, once the thread has something to put there.
 */
public abstract sealed class SegmentInterrupts extends SegmentDeps implements SocketWaits.Waiter
        permits SegmentVoucher {
    /** The interrupt status, while it is taken off the Java thread so that the thread can park. */
    private boolean interrupted;

    /** The head has come back from a call in which it was interrupted. It only steers the scheduler. */
    private boolean hurried;

    private boolean interrupting;

    /** How often the status has been set here. Read without the lock. */
    private volatile int statusesSet;

    private InterruptLog interrupts = InterruptLog.NONE;
    private ReportTrail trail = ReportTrail.NONE;

    // NewHeads keeps these three.
    long arrivedNanos;

    @Nullable
    ThreadSegment olderHead;

    @Nullable
    ThreadSegment newerHead;

    private ThreadSegment segment() {
        return (ThreadSegment) this;
    }

    /** The interrupts that the thread has had, to read. */
    public final InterruptLog interrupts() {
        return interrupts;
    }

    /** The same, to add to. */
    public final InterruptLog ownInterrupts() {
        if (interrupts == InterruptLog.NONE) {
            interrupts = new InterruptLog();
        }
        return interrupts;
    }

    /** The head's reports to its tracker, to read. */
    public final ReportTrail trail() {
        return trail;
    }

    /** The same, to change. */
    public final ReportTrail ownTrail() {
        if (trail == ReportTrail.NONE) {
            trail = new ReportTrail();
        }
        return trail;
    }

    /** The head has come here, and has had these interrupts so far. */
    final void interruptsArrive(long[] raised, boolean returning) {
        hurried = returning && !Arrays.equals(interrupts.raised(), raised);
        if (raised.length > 0) {
            ownInterrupts().arrive(raised);
        }
    }

    /** A thread goes first for as long as it has an interrupt to see, however often it waits in the runtime. */
    public final boolean isHurried() {
        return hurried || interrupted;
    }

    @Override
    public final boolean takeHurry() {
        boolean was = isHurried();
        hurried = false;
        return was;
    }

    @Override
    public final long interrupter() {
        return interrupts.latestSender();
    }

    // The interrupt status

    /** For its own thread. The condition is that the status is set now, or has been since, even if it is cleared again. */
    public final BooleanSupplier watchStatus() {
        int before = statusesSet;
        boolean wasSet = isInterrupted();
        return () -> wasSet || statusesSet != before;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // it is written under the lock
    public final void interruptJavaThread() {
        statusesSet++;
        ThreadSegment segment = segment();
        segment.letInterruptPassPolls();
        if (waitsForLock()) {
            interrupted = true;
            return;
        }
        Thread running = segment.thread;
        if (running == null) {
            // Its next Java thread gets the status, and goes first.
            interrupted = true;
            hurried = true;
            wake();
            return;
        }
        interrupting = true;
        try {
            running.interrupt();
        } finally {
            interrupting = false;
        }
        segment.loop().hurry(running);
    }

    /** For an {@link InterruptWatch}, under the lock: whether the interrupt that it hears of is {@link #interruptJavaThread}'s. */
    public final boolean isInterrupting() {
        return interrupting;
    }

    public final boolean isInterrupted() {
        Thread running = segment().thread;
        return interrupted || (running != null && running.isInterrupted());
    }

    public final boolean clearInterrupt() {
        boolean was = Thread.interrupted() || interrupted;
        interrupted = false;
        return was;
    }

    /**
     * Takes the status off a Java thread that has woken in the runtime. A status that appears while the head is elsewhere was set by
     * {@code Thread.interrupt()}, and must follow the head.
     */
    final void collectInterrupt() {
        if (Thread.interrupted()) {
            if (segment().hasHead() || isDead()) {
                interrupted = true;
            } else {
                segment().upcalls.interruptHead(segment());
            }
        }
    }

    /** Puts the status back on a Java thread whose wait in the runtime is over. */
    final void restoreInterrupt() {
        if (interrupted) {
            interrupted = false;
            Thread.currentThread().interrupt();
        }
    }

    // Waits outside the runtime

    @Override
    public final void beginSocketWait() {
        beginWait(Wait.SOCKET);
    }

    @Override
    public final void endSocketWait() {
        endWait();
    }

    /** Until {@link #endWait}, interrupts are kept for the thread, since each would cost it its place in the lock's queue. */
    public final void beginLockWait() {
        beginWait(Wait.LOCK);
    }

    /** As {@link #beginLockWait}. */
    public final void beginUninterruptibleWait() {
        beginWait(Wait.JDK);
    }

    private void beginWait(Wait wait) {
        try (var _ = segment().loop().lock()) {
            waiting = wait;
            interrupted |= Thread.interrupted();
        }
    }

    public final void endWait() {
        try (var _ = segment().loop().lock()) {
            waiting = Wait.NOTHING;
            if (clearInterrupt()) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** Whether interrupts are kept for the thread until {@link #endWait}. */
    public final boolean waitsForLock() {
        return waiting == Wait.LOCK ? !isDead() : waiting == Wait.JDK && (!isDead() || !isInDiscarded());
    }

    private boolean isInDiscarded() {
        for (Frame next = segment().frame; next != null; next = next.outer) {
            if (next.resident.isDiscarded()) {
                return true;
            }
        }
        return false;
    }

    public final boolean waitsOnSocket() {
        return waiting == Wait.SOCKET;
    }

    @Override
    public final boolean mustStop() {
        Death dead = segment().death;
        return dead != null
                && dead.skipsHandlers(segment().loop().nanoTime())
                && Thread.currentThread().isInterrupted();
    }
}
