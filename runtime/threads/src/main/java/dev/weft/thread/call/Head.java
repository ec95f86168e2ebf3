package dev.weft.thread.call;

import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.thread.api.BriefCall;
import dev.weft.thread.head.Journey;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Passed;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Travel;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.state.SaveWait;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.UnlistedHead;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * All that this member has of a thread whose call has just come. Each protocol judges it by this alone, and most calls need no more; see
 * {@link PassingHeads}. While it is unlisted it is also its own job. Guarded by the loop lock.
 */
final class Head extends UnlistedHead implements Loop.Gate, BooleanSupplier {
    private final PassingHeads passing;

    /** The member that awaits the answer. If the call has travelled, that is its base, which has not sent it. */
    final long caller;

    final CallChain chain;
    final Baggage baggage;
    final Op op;
    final int delayMillis;

    /** The thread's count of hops when it came. */
    final long hop;

    /** Whether it has travelled here, so that its base does not know where it is. */
    final boolean hasTravelled;

    // Its call. When a frame leaves here, that frame's last call takes the place.
    int depth;
    Ref ref;
    byte[] payload;

    /** Null unless frames that have left their objects get the answer first. Its outer one does not count. */
    @Nullable
    Journey journey;

    /** Null until the call has run. */
    @Nullable
    Reply reply;

    /** See {@code SegmentDeps}. */
    RecordSet deps = RecordSet.NONE;

    int writtenShard = SaveWait.NO_SHARD;

    /** What it would take along now; see {@code Progress}. */
    int progressMillis;

    /** The thread's segment here, if it has come back. That waits in a call, and knows nothing of an unlisted head. */
    @Nullable
    ThreadSegment behind;

    /** How the call may be tried, if it may, and its object's shard. */
    @Nullable
    BriefCall call;

    int shard;

    /** Null unless the call is being tried. */
    @Nullable
    BriefVisit visit;

    /** When that began. */
    long openedNanos;

    boolean awaitsSave;

    /** It has left, or is its segment's. */
    boolean isOver;

    Head(PassingHeads passing, long from, Call call, long nowNanos) {
        super(call.thread(), nowNanos);
        this.passing = passing;
        baggage = call.baggage();
        Travel travel = baggage.travel();
        hasTravelled = travel != null;
        caller = travel == null ? from : travel.base();
        chain = call.callChain();
        op = call.op();
        delayMillis = call.delayMillis();
        hop = baggage.passed().hops;
        depth = call.depth();
        ref = call.ref();
        payload = call.payload();
    }

    /** For a call whose frame has just ended in an attempt, and whose head has left its segment with that chain and baggage. */
    Head(PassingHeads passing, IncomingCalls.Incoming call, CallChain chain, Baggage baggage, long nowNanos) {
        super(call.segment.id, nowNanos);
        this.passing = passing;
        this.chain = chain;
        this.baggage = baggage;
        hasTravelled = Settling.hasTravelled(call.journey);
        caller = call.caller;
        op = call.op;
        delayMillis = 0;
        hop = call.hop;
        depth = call.depth;
        ref = call.ref;
        payload = Reply.EMPTY;
        journey = call.journey;
        deps = call.segment.deps();
        writtenShard = call.segment.writtenShard();
        openedNanos = nowNanos;
    }

    /** As its segment would have them. */
    Passed passed() {
        return behind == null || hop == 0 ? baggage.passed() : behind.passedOfCall(baggage.passed());
    }

    @Override
    public long vouchedUntil() {
        return baggage.vouchedUntil();
    }

    @Override
    public boolean awaitsSave() {
        return awaitsSave;
    }

    @Override
    protected void list() {
        passing.list(this);
    }

    @Override
    public boolean getAsBoolean() {
        return passing.run(this);
    }

    @Override
    public boolean tryMount() {
        return true;
    }

    @Override
    public void unmounted() {}
}
