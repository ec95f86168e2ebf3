package dev.weft.thread.message;

import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.wire.Bytes;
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

    // The fixed part, which follows the tag. After it come the call chain, the baggage, the object's name and the
    // payload.
    private static final int ORIGIN = 0;
    private static final int NUMBER = 8;
    private static final int DEPTH = 16;
    private static final int DELAY = 20;
    private static final int REF_BYTES = 24;
    private static final int PAYLOAD_BYTES = 28;
    private static final int REF_HASH = 32;
    private static final int OP = 40;
    private static final int IS_UNTAGGED = 41;
    private static final int FIXED_BYTES = 42;

    /** The function gives the operation that has a tag. */
    public static Call read(In in, IntFunction<Op> ops) {
        return read(in, ops, new CallChain(0), new Baggage(), Bytes.NONE);
    }

    /** The same, into a chain and baggage that have been used before. The tails go into that array if they fit. */
    public static Call read(In in, IntFunction<Op> ops, CallChain chain, Baggage baggage, byte[] tailRoom) {
        int at = in.skip(FIXED_BYTES);
        byte[] bytes = in.array();
        return new Call(
                new ThreadId(Bytes.i64(bytes, at + ORIGIN), Bytes.i64(bytes, at + NUMBER)),
                Bytes.i32(bytes, at + DEPTH),
                Bytes.i32(bytes, at + DELAY),
                chain.readAgain(in),
                Baggage.read(in, baggage.clear(), tailRoom),
                ops.apply(bytes[at + OP] & 0xFF),
                new Ref(
                        in.raw(Bytes.i32(bytes, at + REF_BYTES)),
                        Bytes.i64(bytes, at + REF_HASH),
                        bytes[at + IS_UNTAGGED] != 0),
                in.raw(Bytes.i32(bytes, at + PAYLOAD_BYTES)));
    }

    @Override
    public void write(Out out) {
        byte[] name = ref.bytes();
        int at = out.u8(TAG).skip(FIXED_BYTES);
        byte[] bytes = out.array();
        Bytes.setI64(bytes, at + ORIGIN, thread.origin());
        Bytes.setI64(bytes, at + NUMBER, thread.number());
        Bytes.setI32(bytes, at + DEPTH, depth);
        Bytes.setI32(bytes, at + DELAY, delayMillis);
        Bytes.setI32(bytes, at + REF_BYTES, name.length);
        Bytes.setI32(bytes, at + PAYLOAD_BYTES, payload.length);
        Bytes.setI64(bytes, at + REF_HASH, ref.hash());
        bytes[at + OP] = (byte) op.tag();
        bytes[at + IS_UNTAGGED] = (byte) (ref.isKnownUntagged() ? 1 : 0);
        callChain.write(out);
        baggage.write(out);
        out.raw(name, 0, name.length).raw(payload, 0, payload.length);
    }
}
