package dev.weft.thread.save;

import dev.weft.thread.base.Limits;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameLocks;
import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Breaks off a save that would take a transaction's writes along. */
final class Uncommitted extends RuntimeException {
    private static final long serialVersionUID = 1;

    private static final long LOOK_NANOS = 10 * Limits.MILLI;

    /** A transaction that is found at a private lock so often in a row is not just passing through. */
    private static final int LOOKS_AT_A_LOCK = 10;

    private final transient KeptHold hold;

    private Uncommitted(KeptHold hold) {
        super(null, null, false, false);
        this.hold = hold;
    }

    /** Comes before a call without the monitor saves the holder's changes with its own. */
    static void refuseIn(ResidentObject resident) {
        KeptHold hold = resident.kept();
        if (hold != null) {
            throw new Uncommitted(hold);
        }
    }

    /** Waits for the transaction's end, and fails the thread if it was undone. */
    void await(ThreadSegment segment, ResidentObject resident) {
        segment.awaitHoldOf(resident, () -> hasCommitted(segment, resident));
    }

    /** As {@link #await}, for a task that may have a private lock. False if it stops waiting, since the transaction may need that lock. */
    boolean awaitUnlessInTheWay(Frame task) {
        if (!FrameLocks.mayHoldPrivateLock(task)) {
            await(task.segment, task.resident);
            return true;
        }
        InTheWay isInTheWay = new InTheWay(task);
        task.segment.await(() -> hasCommitted(task.segment, task.resident) || isInTheWay.getAsBoolean());
        return task.resident.kept() != hold && hold.isCommitted();
    }

    /** Nothing reports that a thread blocks on a private lock, so this step looks again and again. */
    private static final class InTheWay implements BooleanSupplier {
        private final Frame task;
        private final long began;
        private long nextLook;
        private int looks;

        InTheWay(Frame task) {
            this.task = task;
            began = task.segment.loop().nanoTime();
            nextLook = began;
        }

        @Override
        public boolean getAsBoolean() {
            long now = task.segment.loop().nanoTime();
            if (now - nextLook >= 0) {
                looks = isAtAPrivateLock(task.resident.holder()) ? looks + 1 : 0;
                nextLook = now + LOOK_NANOS;
                task.segment.loop().schedule(LOOK_NANOS, task.segment::wake);
            }
            return looks >= LOOKS_AT_A_LOCK
                    || (FrameLocks.mayHoldPrivateLock(task) && now - began > Limits.FAULT_TIMEOUT_NANOS);
        }
    }

    private static boolean isAtAPrivateLock(@Nullable ThreadSegment holder) {
        Thread thread = holder == null || holder.isBlocked() ? null : holder.thread();
        if (thread == null) {
            return false;
        }
        Object blocker = LockSupport.getBlocker(thread);
        Class<?> type = blocker == null ? Object.class : blocker.getClass().getNestHost();
        return thread.getState() == Thread.State.BLOCKED
                || Lock.class.isAssignableFrom(type)
                || ReadWriteLock.class.isAssignableFrom(type);
    }

    private boolean hasCommitted(ThreadSegment segment, ResidentObject resident) {
        if (resident.kept() != hold && !hold.isCommitted()) {
            segment.kill("it changed what a transaction had changed in " + resident.ref + ", and that was undone");
            segment.checkAlive();
        }
        return resident.kept() != hold;
    }
}
