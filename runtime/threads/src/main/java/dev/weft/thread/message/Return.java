package dev.weft.thread.message;

import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/** Moves the head back. */
public record Return(ThreadId thread, Baggage baggage, Reply reply) implements Message {
    public static final int TAG = 1;

    public static Return read(In in) {
        return new Return(ThreadId.read(in), Baggage.read(in), Reply.read(in));
    }

    @Override
    public void write(Out out) {
        thread.write(out.u8(TAG));
        baggage.write(out);
        reply.write(out);
    }
}
