package dev.weft.thread.call;

import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import dev.weft.thread.head.PendingCall;
import dev.weft.thread.jvm.ThreadLocals;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import org.jspecify.annotations.Nullable;

/**
 * One operation on this member: how far its search for the owner has come (see {@link Owners}), and what it has there. All that
 * its end needs is in here, so the methods that stay on a parked stack keep nothing else.
 */
class Route extends PendingCall {
    private static final int LARGEST_ECHO_BYTES = 1_024;

    /** A search looks at every tick. The rest of a longer gap was spent in some member's queue, and load must fail nobody. */
    private static final long LONGEST_GAP_NANOS = 5 * Limits.TICK_NANOS;

    final ThreadSegment segment;
    final Op op;

    /** The request. It is dropped once the owner has begun on it, or it has left and {@link #isEchoed}. */
    byte[] payload;

    /** Null until the operation has been performed, or its return has arrived. */
    @Nullable
    Reply reply;

    /** What one stage has thrown, until the next deals with it. */
    @Nullable
    Throwable thrown;

    /** 0 until it has been found. */
    long owner;

    int shard;

    /** Whom the last member that was tried has named as the owner, or 0. */
    long hint;

    /** The first try has failed. */
    boolean delayed;

    /** The {@link Lobby} has seen it. */
    boolean hasMetLobby;

    /** The lobby had no room for it. */
    boolean isTurnedAway;

    /** How much of its time does not count as searching. */
    private long idleMillis;

    /** If the owner is this member: the object, with a use counted for the operation. Null if that is for a shard. */
    @Nullable
    ResidentObject resident;

    /** The frame that the operation has run in here, if it is a call. */
    @Nullable
    Frame frame;

    /** When it last looked for its object, and in the end found it. A call is timed from then, so that a failover does not count against its method. */
    long foundNanos;

    boolean isSynchronized;

    /** The call has taken the monitor for its method, and must leave it. */
    boolean holds;

    /** All that lies below it on the Java stack can be {@linkplain dev.weft.thread.state.FrameStack unwound}. */
    boolean canUnwind;

    /** Set once it has begun, if it is a wait. */
    Monitors.@Nullable Wait wait;

    /** What {@link BodyMaker#entering} gave. */
    byte @Nullable [] unfinished;

    /** What {@link BodyMaker#answerWithoutHold} gave. */
    byte @Nullable [] savedAnswer;

    /** @param delayMillis how long the operation has already been looking, on other members or for the cluster */
    Route(ThreadSegment segment, Op op, Ref ref, byte[] payload, long nowNanos, int delayMillis) {
        super(ref, nowNanos - delayMillis * Limits.MILLI, segment.pendingCall());
        this.delayed = delayMillis > 0;
        foundNanos = nowNanos;
        this.segment = segment;
        this.op = op;
        this.payload = payload;
    }

    /** Whether the thread, which calls this, is to unwind rather than park for long. */
    final boolean unwinds() {
        return canUnwind && !Visits.needsItsThread(segment);
    }

    /** As {@link #unwinds}, for a call or a wait of the innermost frame, which may unwind though its thread stays. */
    final boolean unwindsFrame() {
        Frame caller = segment.runningFrame();
        return canUnwind
                && (caller == null || !caller.keepsStackForThread())
                && segment.locks().held() <= 0
                && !ThreadLocals.areInUse();
    }

    /**
     * Its frame has become a {@link dev.weft.thread.state.Stub}, and has ended here. The operation is to find its object again, with that request.
     *
     * @param tailsAcceptedBy as in the stub
     */
    void goOnAs(byte[] request, long tailsAcceptedBy) {
        payload = request;
        frame = null;
        searchAnew();
    }

    /** The time so far was spent with the object, and does not count as searching. */
    final void searchAnew() {
        delayed = false;
        foundNanos = segment.loop().nanoTime();
        idleMillis = (foundNanos - sinceNanos) / Limits.MILLI;
    }

    /** Its object has gone home before it got in. Returns what stands for its reply. */
    Reply startAgain() {
        goOnAs(payload, 0);
        return Reply.LEFT;
    }

    /** So many entries on top of the call chain belong to the frame that its next request resumes. */
    void handOver(int entries) {}

    /** Whether a redirection brings the request back, so that its caller need not keep it for as long as the call lasts. */
    final boolean isEchoed() {
        return op == Op.INVOKE && payload.length <= LARGEST_ECHO_BYTES;
    }

    final byte[] takePayload() {
        byte[] taken = payload;
        payload = Reply.EMPTY;
        return taken;
    }

    @Override
    public final long owner() {
        return owner;
    }

    @Override
    public boolean isHere() {
        return owner == segment.member();
    }

    final void redirect(long to) {
        hint = to == segment.member() ? 0 : to;
        delayed = true;
    }

    /** Comes before each try to find the owner. The first may follow a long wait for a turn, as any other. */
    final void looks(long now) {
        idleMillis += Math.max(0, now - foundNanos - LONGEST_GAP_NANOS) / Limits.MILLI;
        foundNanos = now;
    }

    /** How long it has been looking. Under the lock. */
    long delayNanos() {
        return segment.loop().heldNanos() - sinceNanos - idleMillis * Limits.MILLI;
    }

    /** Under the lock. */
    final int delayMillis() {
        return delayed ? (int) (delayNanos() / Limits.MILLI) : 0;
    }
}
