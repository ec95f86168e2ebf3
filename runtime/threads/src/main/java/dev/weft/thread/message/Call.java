package dev.weft.thread.message;

import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.function.IntFunction;

/** Moves the head to the receiver. It needs no number: a thread's calls return in reverse order. */
public record Call(
        ThreadId thread,
        int depth,
        int delayMillis,
        CallChain callChain,
        Baggage baggage,
        Op op,
        Ref ref,
        byte[] payload)
        implements Message {
    public static final int TAG = 0;

    /** Fills the baggage. The function gives the operation that has a tag. */
    public static Call read(In in, Baggage baggage, IntFunction<Op> ops) {
        return new Call(
                ThreadId.read(in),
                in.count(),
                in.count(),
                CallChain.read(in),
                baggage.read(in),
                ops.apply(in.u8()),
                Ref.read(in),
                in.bytes());
    }

    @Override
    public void write(Out out) {
        thread.write(out.u8(TAG));
        callChain.write(out.varint(depth).varint(delayMillis));
        baggage.write(out);
        ref.write(out.u8(op.tag()));
        out.bytes(payload);
    }
}
