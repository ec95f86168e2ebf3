package dev.weft.thread.call;

import dev.weft.model.Ref;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/**
 * The request of a call that goes on with a {@link dev.weft.thread.state.Stub}, in place of beginning a method. It finds its object as any
 * call does, and its reply is the method's.
 *
 * @param term names the loan that has ended, and so the {@link dev.weft.thread.monitor.Landing} that expects a waiter
 * @param ownsHold whether the method is synchronized, so that its end leaves the monitor
 * @param holds how many entries on top of the call chain are the frame's, since its hold has moved with its object
 */
@SuppressWarnings("ArrayRecordComponent") // never compared
public record Resumption(byte[] frame, int term, boolean ownsHold, int holds, Awaited awaited) {
    /** It stands where other requests have the hash of a method's name. */
    private static final long ID = 0x5E5B_17A9_C3D2_6F84L;

    /** What the frame has been waiting for. */
    public sealed interface Awaited {}

    /** Its call to that object has ended with this reply. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    public record Outcome(Ref callee, byte[] reply) implements Awaited {}

    /**
     * It waits on its object.
     *
     * @param holds how often it has entered the monitor
     * @param nanos the rest of its limit, or 0 for none
     */
    public record Waiting(int ticket, int holds, long nanos) implements Awaited {}

    /** There is no frame, but the {@link dev.weft.thread.message.Travel} of tails that a keeper has had. Their call has ended with this reply. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    public record ForTails(byte[] reply) implements Awaited {}

    public static boolean isOne(byte[] request) {
        return request.length > Long.BYTES && Bytes.i64(request, 0) == ID;
    }

    static Resumption read(byte[] request) {
        In in = new In(request);
        in.skip(Long.BYTES);
        return new Resumption(
                in.bytes(),
                in.count(),
                in.bool(),
                in.count(),
                switch (in.u8()) {
                    case 0 -> new Outcome(Ref.read(in), in.bytes());
                    case 1 -> new Waiting(in.count(), in.count(), in.varint());
                    default -> new ForTails(in.bytes());
                });
    }

    public byte[] toBytes() {
        Out out = new Out().i64(ID).bytes(frame).varint(term).bool(ownsHold).varint(holds);
        switch (awaited) {
            case Waiting(int ticket, int holds, long nanos) ->
                out.u8(1).varint(ticket).varint(holds).varint(nanos);
            case Outcome(Ref callee, byte[] reply) -> {
                callee.write(out.u8(0));
                out.bytes(reply);
            }
            case ForTails(byte[] reply) -> out.u8(2).bytes(reply);
        }
        return out.toBytes();
    }
}
