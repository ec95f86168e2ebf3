package dev.weft.thread.call;

import dev.weft.model.ThreadId;
import dev.weft.thread.message.Message;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/** The messages that go with calls, apart from the call and its return. */
public final class CallMessages {
    private CallMessages() {}

    /**
     * Part of a large value that goes ahead of its thread; see {@code LargeTransfers}. An empty one withdraws the
     * value.
     */
    public record Piece(ThreadId thread, boolean first, byte[] bytes) implements Message {
        public static final int TAG = 60;

        public static Piece read(In in) {
            return new Piece(ThreadId.read(in), in.bool(), in.bytes());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.bool(first).bytes(bytes);
        }
    }

    /** The receiver has a piece, so the next may leave. */
    public record PieceTaken() implements Message {
        public static final int TAG = 61;

        @Override
        public void write(Out out) {
            out.u8(TAG);
        }
    }

    /**
     * Towards the head of a thread that the waiter waits for, perhaps by way of others; see {@code BodyWaits}.
     *
     * @param path a hash of the waits that it has passed
     * @param expected the path of the probe whose return has sent this one, or 0
     */
    public record Probe(ThreadId waiter, ThreadId thread, int steps, long path, long expected) implements Message {
        public static final int TAG = 50;

        public static Probe read(In in) {
            return new Probe(ThreadId.read(in), ThreadId.read(in), in.count(), in.i64(), in.i64());
        }

        @Override
        public void write(Out out) {
            waiter.write(out.u8(TAG));
            thread.write(out);
            out.varint(steps).i64(path).i64(expected);
        }
    }
}
