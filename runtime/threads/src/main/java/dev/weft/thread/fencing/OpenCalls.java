package dev.weft.thread.fencing;

import dev.weft.model.ThreadId;
import dev.weft.thread.fencing.FencingMessages.CallOver;
import dev.weft.thread.fencing.FencingMessages.IsCallOver;
import dev.weft.thread.head.Outcall;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds out when the calls that a dead thread had open on one member are <em>over</em>: none of their code runs any more, on any
 * member. An error frees a private lock on its way out, so a frame that has one gets its error only then (P7).
 *
 * <p>A call is named by its depth. A member that is asked about one answers once it has left that call, and its own deeper calls are
 * over. Waits go only to greater depths, so they form no cycle, with callbacks too. An evicted member cannot say whom it called, so the
 * barrier answers for it. Nothing is sent for a thread that has no private lock.
 */
final class OpenCalls {
    /** What this needs of its member. */
    interface Cluster extends TerminationEcho.Cluster {
        /** Whether the epoch is stable, and each member that lists the thread as stuck says that it only waits there. */
        boolean hasBarrierStoppedAllButYielding(ThreadId thread, long epoch);
    }

    private static final class Call {
        final long member;
        final int depth;
        boolean isAsked;
        boolean isOver;

        /** The barrier answers once this epoch is stable. 0 until the member is gone. */
        long barrierEpoch;

        Call(Outcall call) {
            member = call.target();
            depth = call.depth();
            isOver = call.reply() != null;
        }
    }

    private record Question(long asker, int depth) {}

    private final Cluster cluster;
    private final ThreadId thread;
    private final String reason;
    private final List<Call> calls = new ArrayList<>(1);
    private final List<Question> questions = new ArrayList<>(0);

    /** The error has come to the call of this depth, so the thread has left all deeper ones here. */
    private int leftDownTo = Integer.MAX_VALUE;

    /** Make it at the moment of the death, since unwinding takes the calls apart. */
    OpenCalls(Cluster cluster, ThreadId thread, String reason, @Nullable Outcall innermost) {
        this.cluster = cluster;
        this.thread = thread;
        this.reason = reason;
        for (Outcall call = innermost; call != null; call = call.outerOutcall()) {
            calls.add(new Call(call));
        }
    }

    void errorCameTo(Outcall call) {
        leftDownTo = call.depth();
    }

    /** Whether the calls of that depth and more are over. It asks their members, once. */
    boolean areOverFrom(int depth) {
        boolean all = true;
        for (Call call : calls) {
            all &= call.depth < depth || isOver(call);
        }
        return all;
    }

    private boolean isOver(Call call) {
        if (!call.isOver && cluster.isGone(call.member)) {
            call.barrierEpoch = call.barrierEpoch == 0 ? cluster.fenceEpoch() : call.barrierEpoch;
            call.isOver = cluster.hasBarrierStoppedAllButYielding(thread, call.barrierEpoch);
        } else if (!call.isOver && !call.isAsked) {
            call.isAsked = true;
            cluster.send(call.member, new IsCallOver(thread, call.depth, reason));
        }
        return call.isOver;
    }

    /** Whether an answer waits for the barrier, which must then not wait for this member. */
    boolean awaitsBarrier() {
        return calls.stream().anyMatch(call -> !call.isOver && call.barrierEpoch != 0);
    }

    void answered(int depth) {
        calls.forEach(call -> call.isOver |= call.depth == depth);
    }

    void asked(long by, int depth) {
        questions.add(new Question(by, depth));
    }

    boolean isAsked() {
        return !questions.isEmpty();
    }

    /**
     * Gives the answers that are due.
     *
     * @param hasStopped whether the thread runs in no call at all here
     */
    void answer(boolean hasStopped) {
        questions.removeIf(question -> {
            boolean isOver = areOverFrom(question.depth + 1) && (hasStopped || leftDownTo < question.depth);
            if (isOver) {
                cluster.send(question.asker, new CallOver(thread, question.depth));
            }
            return isOver;
        });
    }
}
