package dev.weft.thread.call;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.thread.api.MakingFailure;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.metrics.Meters;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.save.Saves;
import dev.weft.thread.save.UnlockedWrites;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameTasks;
import dev.weft.thread.state.RemoteHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.TaskGroup;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.Transaction;
import java.util.Objects;

/**
 * A thread's side of a {@code synchronized} block: counts re-entries, and asks {@link Monitors} on the owner for the
 * rest.
 */
public final class SynchronizedBlocks {
    private final Loop loop;
    private final Calls calls;
    private final Monitors monitors;
    private final UnlockedWrites unlocked;
    private final Saves saves;

    public SynchronizedBlocks(Loop loop, Calls calls, Monitors monitors, UnlockedWrites unlocked, Saves saves) {
        this.saves = saves;
        this.loop = loop;
        this.calls = calls;
        this.monitors = monitors;
        this.unlocked = unlocked;
    }

    public void enter(ThreadSegment segment, Ref ref) {
        if (segment.transaction() != null && keep(segment, ref)) {
            return;
        }
        if (segment.holdingMember(ref) != 0) {
            try (var _ = loop.lock()) {
                segment.checkAlive();
                segment.callChain()
                        .push(segment.holdingMember(ref), segment.monitorName(ref)); // the hold may have moved
                return;
            }
        }
        if (segment.innermost(ref) != null) {
            Frame frame = Objects.requireNonNull(segment.frame());
            enterOwn(frame);
            Meters.entered(frame);
            return;
        }
        try {
            take(segment, Op.ENTER, ref);
        } catch (ThreadFailedError e) {
            try (var _ = loop.lock()) {
                segment.popHold(ref); // it may have died with the monitor, waiting to go on; no exit will follow
            }
            throw e;
        }
        if (segment.holdingMember(ref) != segment.member()) {
            RemoteHold.begin(segment, ref);
        }
    }

    /** Returns whether the block is part of the segment's transaction, which then has the monitor to its end. */
    private boolean keep(ThreadSegment segment, Ref ref) {
        segment.checkAlive();
        if (!isKept(segment, ref) && Transaction.activeIn(segment) != null) {
            take(segment, TransactionOps.KEEP, ref);
        }
        return isKept(segment, ref);
    }

    private void take(ThreadSegment segment, Op op, Ref ref) {
        Reply reply = calls.perform(segment, op, ref, Reply.EMPTY);
        if (reply.kind() == Reply.Kind.UNMADE) {
            throw new MakingFailure(reply.payload());
        }
    }

    private static boolean isKept(ThreadSegment segment, Ref ref) {
        Transaction transaction = segment.transaction();
        return transaction != null
                && (transaction.isCommitting() || segment.callChain().keeps(segment.monitorName(ref)));
    }

    /** Takes the monitor of the frame's own object. A refused release must not undo what the frame wrote before. */
    private void enterOwn(Frame frame) {
        try {
            unlocked.calling(frame.segment);
            monitors.enter(frame.segment, frame.resident);
        } finally {
            unlocked.resumed(frame.segment);
        }
    }

    public void exit(ThreadSegment segment, Ref ref) {
        if (isKept(segment, ref)) {
            segment.checkAlive();
            return;
        }
        if (segment.death() != null || segment.callChain().holdsTwice(segment.monitorName(ref))) {
            try (var _ = loop.lock()) {
                segment.popHold(ref);
                if (segment.death() != null && segment.holdingMember(ref) == 0) {
                    RemoteHold.end(segment, ref, TaskGroup.State.UNDONE, true);
                }
                segment.checkAlive();
                return;
            }
        }
        requireHold(segment, ref);
        ResidentObject own = segment.innermost(ref);
        if (own != null) {
            try {
                exitOwn(Objects.requireNonNull(segment.frame()));
            } finally {
                unlocked.released(segment);
                segment.resume();
            }
            return;
        }
        try {
            unlocked.calling(segment);
        } finally {
            exitElsewhere(segment, ref); // even if that save is refused
        }
    }

    private void exitOwn(Frame frame) {
        try {
            if (frame.wasResultRefused()) {
                saves.undoForRefusedResult(frame.segment, frame.resident);
            }
        } finally {
            release(frame);
        }
    }

    private void release(Frame frame) {
        try {
            monitors.exit(frame.segment, frame.resident);
        } catch (RefusedError refusal) {
            FrameTasks.lose(frame, String.valueOf(refusal.getMessage()));
            throw refusal;
        }
    }

    private void exitElsewhere(ThreadSegment segment, Ref ref) {
        TaskGroup.State outcome = TaskGroup.State.UNDONE;
        try {
            calls.perform(segment, Op.EXIT, ref, Reply.EMPTY);
            outcome = TaskGroup.State.RELEASED;
        } finally {
            RemoteHold.end(segment, ref, outcome, true);
            try (var _ = loop.lock()) {
                segment.popHold(ref);
            }
        }
    }

    /** A notify in the object's own code needs no route, and without a waiter it changes nothing. */
    public void signal(ThreadSegment segment, Ref ref, boolean all) {
        requireHold(segment, ref);
        ResidentObject own = segment.innermost(ref);
        if (own == null || own.holder() != segment) {
            calls.perform(segment, all ? MonitorOps.NOTIFY_ALL : MonitorOps.NOTIFY, ref, Reply.EMPTY);
        } else if (own.hasWaiters()) { // read without the lock, since only a holder can become a waiter
            segment.await(() -> monitors.signal(own, all));
        } else {
            segment.checkAlive();
        }
    }

    /** Runs an operation for which the segment must hold the monitor. */
    public Reply use(ThreadSegment segment, Op op, Ref ref, byte[] payload) {
        if (op == Op.WAIT && (Transaction.activeIn(segment) != null || isKept(segment, ref))) {
            throw new RefusedError(
                    "A transaction cannot wait on " + ref
                            + ", since it keeps its monitors to its end. Wait before the transaction, and check the condition again in it.");
        }
        requireHold(segment, ref);
        if (op != Op.WAIT || segment.remoteHolds() == null) {
            return calls.perform(segment, op, ref, payload);
        }
        TaskGroup.State outcome = TaskGroup.State.UNDONE;
        try {
            Reply interrupted = calls.perform(segment, op, ref, payload);
            // An interrupt that came first has kept it from releasing. The owner tells by the token.
            outcome = interrupted.yes() ? TaskGroup.State.OPEN : TaskGroup.State.RELEASED;
            return interrupted;
        } catch (ThreadFailedError e) {
            Objects.requireNonNull(segment.death()).setWaitingOn(segment.monitorName(ref));
            throw e;
        } finally {
            RemoteHold.end(segment, ref, outcome, false);
        }
    }

    /** {@code Object.wait}, for a frame that can unwind; see {@link Calls#performOrUnwind}. */
    public Reply awaitOrUnwind(ThreadSegment segment, Ref ref, byte[] nanos) {
        if (segment.remoteHolds() != null) {
            return use(segment, Op.WAIT, ref, nanos);
        }
        requireHold(segment, ref);
        return calls.performOrUnwind(segment, Op.WAIT, ref, nanos);
    }

    private static void requireHold(ThreadSegment segment, Ref ref) {
        if (segment.holdingMember(ref) == 0) {
            throw new IllegalMonitorStateException("current thread is not owner");
        }
    }
}
