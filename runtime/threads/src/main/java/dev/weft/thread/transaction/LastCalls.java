package dev.weft.thread.transaction;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.message.Reply;
import dev.weft.thread.save.Intents;
import dev.weft.thread.state.CallKind;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.Transaction;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Commits a transaction where its <em>last call</em> returns. Once that has, the body is sure to return too, and to change nothing more.
 * So the busy object that comes last passes its monitor on as after a plain call.
 *
 * <p>Invariant: while a last call runs, every other object has its final intent, and the head has their records and names. So each caller
 * on the way prepares before it calls, and its operation is <em>paused</em>: it counts as over, unless the call comes back uncommitted.
 */
public final class LastCalls {
    private final LocalMember local;
    private final Application app;
    private final Intents intents;
    private final Decisions decisions;
    private final Settlements settlements;

    public LastCalls(
            LocalMember local, Application app, Intents intents, Decisions decisions, Settlements settlements) {
        this.local = local;
        this.app = app;
        this.intents = intents;
        this.decisions = decisions;
        this.settlements = settlements;
    }

    // The caller's side

    /** Whether the running code is the body itself, or the method of a last call. */
    public static boolean mayMakeOne(@Nullable ThreadSegment segment) {
        Transaction transaction = Transaction.activeIn(segment);
        if (segment == null || transaction == null || !transaction.isOpen() || Settlements.hasPrivateLock(segment)) {
            return false;
        }
        Frame frame = segment.frame();
        if (frame == null) {
            return segment.callDepth() == 0 && segment.pendingCall() == null;
        }
        KeptHold hold = frame.resident.kept();
        return hold != null
                && frame.resident.holder() == segment
                && hold.runningKind() != CallKind.ORDINARY
                && frame.resident.maker() == null;
    }

    /** Makes the call as the transaction's last, or else as any other, and returns its reply. */
    public byte[] call(
            ThreadSegment segment, Ref target, byte @Nullable [] result, boolean isUnguarded, Supplier<byte[]> call) {
        Frame frame = segment.frame();
        KeptHold hold = frame == null ? null : frame.resident.kept();
        CallKind own = hold == null ? CallKind.DECISIVE : hold.runningKind();
        if (!mayMakeOne(segment)
                || !(frame == null
                        ? tryToRecord(segment, target, result)
                        : tryToPause(segment, frame.resident, target))) {
            return call.get();
        }
        Transaction transaction = Objects.requireNonNull(segment.transaction());
        transaction.announce(segment.callDepth() + 1, isUnguarded ? own : CallKind.LAST);
        byte[] reply = null;
        try {
            reply = call.get();
            return reply;
        } finally {
            cameBack(segment, frame, own, reply != null && app.invoking().hasReturned(reply));
        }
    }

    /** The ID, if there is one, needs its intent too. That has the body's result. */
    private boolean tryToRecord(ThreadSegment segment, Ref target, byte @Nullable [] result) {
        Transaction transaction = Objects.requireNonNull(segment.transaction());
        Consumer<byte[]> recorder = transaction.idRecorder();
        if (recorder == null || result == null) {
            return recorder == null;
        }
        transaction.preferToDecideIn(shardOf(target));
        try {
            recorder.accept(result);
            return true;
        } catch (RefusedError _) {
            return false; // the commit is refused in the same way
        }
    }

    private int shardOf(Ref ref) {
        return ref.shard(local.view().shards().count());
    }

    /** False if the state cannot be saved. The operation's end then finds that again, unless a handler mends it. */
    private boolean tryToPause(ThreadSegment segment, ResidentObject resident, Ref target) {
        KeptHold hold = Objects.requireNonNull(resident.kept());
        boolean prepares = KeptMonitors.mayHaveChanged(segment, resident);
        if (prepares) {
            Objects.requireNonNull(segment.transaction()).preferToDecideIn(shardOf(target));
            try {
                intents.prepare(segment, resident, hold);
            } catch (RefusedError | RuntimeException _) {
                return false;
            }
        }
        try (var _ = local.loop.lock()) {
            hold.countOperations(prepares ? 0 : -1);
            hold.countPaused(1);
            Causality.exchangeDepsOnExit(segment, resident);
        }
        return true;
    }

    /** A dead thread cannot know whether it has committed, so its operation stays paused too. */
    private void cameBack(ThreadSegment segment, @Nullable Frame frame, CallKind own, boolean hasReturned) {
        try (var _ = local.loop.lock()) {
            segment.checkAlive();
            Transaction transaction = Objects.requireNonNull(segment.transaction());
            transaction.announce(0, CallKind.ORDINARY);
            if (transaction.isCommitting() && !hasReturned) {
                segment.kill("its transaction has committed, but its last call has not returned");
                segment.checkAlive();
            }
            if (frame != null && !transaction.isCommitting()) {
                Objects.requireNonNull(frame.resident.kept()).resumeAs(own);
            }
        }
    }

    // The owner's side

    /** An operation of the transaction is about to leave its object. If the body is sure to throw, it needs no intent. */
    public void ended(ThreadSegment segment, CallKind kind, Reply reply) {
        Transaction transaction = Objects.requireNonNull(segment.transaction());
        if (kind == CallKind.DECISIVE
                && transaction.isOpen()
                && reply.kind() == Reply.Kind.DONE
                && app.invoking().hasThrown(reply.payload())) {
            transaction.beginUndoing();
        }
    }

    /** It has left. */
    public void left(ThreadSegment segment, CallKind kind, Reply reply) {
        Transaction transaction = Objects.requireNonNull(segment.transaction());
        if (transaction.isOpen() && kind != CallKind.ORDINARY && hasReturned(reply)) {
            segment.await(() -> {
                commitIfHere(segment, transaction);
                return true;
            });
            // A caller further out may be on the decision's node. The outermost has none left.
            if (transaction.isOpen() && segment.callDepth() == 1) {
                decisions.commit(segment, transaction.changed());
            }
        }
        if (transaction.isCommitting()) {
            try (var _ = local.loop.lock()) {
                settlements.passOn(segment, segment.deps());
            }
        } else if (transaction.isUndoing()) {
            settlements.undoWhatIsLeft(segment);
        }
    }

    private boolean hasReturned(Reply reply) {
        return reply.kind() == Reply.Kind.DONE && app.invoking().hasReturned(reply.payload());
    }

    private void commitIfHere(ThreadSegment segment, Transaction transaction) {
        if (transaction.changed().isEmpty()) {
            transaction.beginCommit();
            settlements.decided(segment, false);
        } else if (decisions.tryToCommitHere(segment, transaction.changed())) {
            settlements.decided(segment, false);
        }
    }
}
