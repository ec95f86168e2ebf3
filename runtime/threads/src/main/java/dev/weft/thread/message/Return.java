package dev.weft.thread.message;

import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/** Moves the head back. */
public record Return(ThreadId thread, Baggage baggage, Reply reply) implements Message {
    public static final int TAG = 1;

    public static Return read(In in) {
        return new Return(new ThreadId(in.i64(), in.i64()), Baggage.read(in), Reply.read(in));
    }

    @Override
    public void write(Out out) {
        out.u8(TAG).i64(thread.origin()).i64(thread.number());
        baggage.write(out);
        reply.write(out);
    }
}
