package dev.weft.thread.head;

import dev.weft.inspect.MethodName;
import dev.weft.model.Ref;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.Reply;
import org.jspecify.annotations.Nullable;

/** The calls that one thread has open on one member, outgoing and incoming. Guarded by the loop lock. */
public final class OpenCalls {
    /** Holds back a call from another member while there is no room for its result. */
    public interface ResultGate {
        void await(MethodName method);
    }

    /** That of the innermost incoming call. Only the segment's own thread uses it. */
    private ResultGate resultGate = _ -> {};

    /** The innermost operation that began here and has not ended. Its own thread writes it without the lock. */
    @Nullable
    PendingCall pending;

    /** The object of the latest operation that began or arrived here. */
    @Nullable
    Ref latestTarget;

    /** The innermost call that has left for another member. */
    @Nullable
    Outcall outcall;

    /** A call that has arrived, and that the Java thread has not yet taken up. */
    @Nullable
    Call incoming;

    /** The member that made the latest incoming call. */
    long caller;

    long calledNanos;

    /** How long the thread waited for this member to join. Its next call counts that as its own time. */
    int waitedMillis;

    /** The application's thread-local context that the head has brought, or is about to take away. */
    byte[] context = Reply.EMPTY;

    /** Returns the one that it replaces. */
    public ResultGate setResultGate(ResultGate gate) {
        ResultGate outer = resultGate;
        resultGate = gate;
        return outer;
    }

    /** Comes before the method runs, and before its result is copied. On the segment's own thread, without the lock. */
    public void awaitRoomForResult(MethodName method) {
        resultGate.await(method);
    }

    public void waitedToJoin(int millis) {
        waitedMillis = millis;
    }

    public void begin(PendingCall call) {
        pending = call;
        waitedMillis = 0;
    }

    public void end(PendingCall call) {
        pending = call.outer;
    }

    public Outcall push(long target, int callChain, int chainSizeBefore, boolean enters) {
        Outcall call = new Outcall(target, outcall, callChain, chainSizeBefore, enters);
        outcall = call;
        return call;
    }

    /** The call has returned or failed. A callback of it that was not taken up is dropped. */
    public void pop(Outcall call) {
        outcall = call.outer;
        incoming = null;
    }

    public void receive(long from, Call call, long nowNanos) {
        incoming = call;
        caller = from;
        calledNanos = nowNanos;
    }

    public void clearIncoming() {
        incoming = null;
    }

    public void setContext(byte[] captured) {
        context = captured;
    }

    // What other packages may read. The fields' comments say what each means.

    public @Nullable PendingCall pending() {
        return pending;
    }

    public @Nullable Ref latestTarget() {
        return latestTarget;
    }

    public @Nullable Outcall outcall() {
        return outcall;
    }

    public @Nullable Call incoming() {
        return incoming;
    }

    public long caller() {
        return caller;
    }

    public long calledNanos() {
        return calledNanos;
    }

    public int waitedMillis() {
        return waitedMillis;
    }

    public byte[] context() {
        return context;
    }
}
