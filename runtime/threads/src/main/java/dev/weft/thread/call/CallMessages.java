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
     * Towards the head of a thread that the waiter waits for, perhaps by way of others; see {@code WaitProbes}.
     *
     * @param birth 0 if the waiter waits for a body; otherwise see {@code Deadlocks}
     * @param expected the path of the probe whose return has sent this one, or 0
     * @param hops the messages that it has taken towards this thread's head
     * @param waits how many it has passed
     * @param path a hash of those
     * @param mark a thread that it has passed. If it comes there again, it has run into a cycle of other threads
     */
    public record Probe(
            ThreadId waiter, long birth, long expected, ThreadId thread, int hops, int waits, long path, ThreadId mark)
            implements Message {
        public static final int TAG = 50;

        public static Probe read(In in) {
            return new Probe(
                    ThreadId.read(in),
                    in.varint(),
                    in.i64(),
                    ThreadId.read(in),
                    in.count(),
                    in.count(),
                    in.i64(),
                    ThreadId.read(in));
        }

        @Override
        public void write(Out out) {
            waiter.write(out.u8(TAG));
            thread.write(out.varint(birth).i64(expected));
            mark.write(out.varint(hops).varint(waits).i64(path));
        }

        Probe hopped() {
            return new Probe(waiter, birth, expected, thread, hops + 1, waits, path, mark);
        }

        /** The mark moves at ever longer intervals, so it comes to lie in a cycle of any length. */
        Probe past(long longerPath) {
            return new Probe(
                    waiter,
                    birth,
                    expected,
                    thread,
                    0,
                    waits + 1,
                    longerPath,
                    Integer.bitCount(waits + 1) == 1 ? thread : mark);
        }

        Probe towards(ThreadId next) {
            return new Probe(waiter, birth, expected, next, 0, waits, path, mark);
        }
    }
}
