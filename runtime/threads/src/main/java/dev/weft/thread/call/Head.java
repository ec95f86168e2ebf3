package dev.weft.thread.call;

import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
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
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * All that this member has of a thread whose call has just come. Each protocol judges it by this alone, and most calls need no more; see
 * {@link PassingHeads}. While it is unlisted it is also its own job. Guarded by the loop lock.
 *
 * <p>A head is used again for other threads' calls. So whatever outlasts it gets copies of its chain and its tails, and keeps neither it nor its baggage.
 */
@SuppressWarnings("NullAway.Init") // it has a call whenever it is in use
final class Head extends UnlistedHead implements Loop.Gate, BooleanSupplier {
    /** Enough for a dozen tails of one method. */
    private static final int TAIL_ROOM_BYTES = 768;

    private final PassingHeads passing;

    ThreadId thread;
    long arrivedNanos;

    /** The member that awaits the answer. If the call has travelled, that is its base, which has not sent it. */
    long caller;

    final CallChain chain = new CallChain(0);
    final Baggage baggage = new Baggage();

    /** Where its journey has its tails, if they fit. It is empty at first, since most heads of a backlog are used only once. */
    byte[] tailRoom = Bytes.NONE;

    Op op;
    int delayMillis;

    /** The thread's count of hops when it came. */
    long hop;

    /** Whether it has travelled here, so that its base does not know where it is. */
    boolean hasTravelled;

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

    /** It is among the {@link SpareHeads}. */
    boolean isSpare;

    Head(PassingHeads passing) {
        this.passing = passing;
    }

    /** Makes one that is new or {@linkplain #clear cleared} the head that a message has brought. */
    void read(long from, In in, IntFunction<Op> ops, long nowNanos) {
        Call call = Call.read(in, ops, chain, baggage, tailRoom);
        begin(call.thread(), nowNanos);
        Travel travel = baggage.travel();
        hasTravelled = travel != null;
        caller = travel == null ? from : travel.base();

        op = call.op();
        delayMillis = call.delayMillis();
        hop = baggage.passed().hops;
        depth = call.depth();
        ref = call.ref();
        payload = call.payload();
    }

    /** For a call whose frame has just ended in an attempt, and whose head has left its segment with this one's baggage. */
    void takeFrom(IncomingCalls.Incoming call, long nowNanos) {
        begin(call.segment.id, nowNanos);
        chain.copyFrom(call.segment.callChain());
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

    /** Comes when it is about to be used a second time or more. */
    void makeTailRoom() {
        if (tailRoom.length == 0) {
            tailRoom = new byte[TAIL_ROOM_BYTES];
        }
    }

    private void begin(ThreadId id, long nowNanos) {
        thread = id;
        arrivedNanos = nowNanos;
        awaitsSave = false;
        isOver = false;
    }

    /** Forgets all that a next beginning may not set, and keeps nothing large alive. Until then it stays over. */
    void clear() {
        baggage.clear();

        payload = Reply.EMPTY;
        journey = null;
        reply = null;
        deps = RecordSet.NONE;
        writtenShard = SaveWait.NO_SHARD;
        progressMillis = 0;
        behind = null;
        call = null;
        shard = 0;
        visit = null;
        openedNanos = 0;
    }

    /** As its segment would have them. */
    Passed passed() {
        return behind == null || hop == 0 ? baggage.passed() : behind.passedOfCall(baggage.passed());
    }

    @Override
    public ThreadId thread() {
        return thread;
    }

    @Override
    public long arrivedNanos() {
        return arrivedNanos;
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
