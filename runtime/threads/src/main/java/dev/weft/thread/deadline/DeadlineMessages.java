package dev.weft.thread.deadline;

import dev.weft.model.ThreadId;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Message;
import dev.weft.thread.message.OutageLength;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/** The messages by which an origin hears how its threads get on, and vouches for them. */
public final class DeadlineMessages {
    private DeadlineMessages() {}

    /**
     * To an origin; see {@code Heartbeats}.
     *
     * @param busy the sender is slow with that origin's threads because of its load
     * @param heads for each thread that is making progress: its number, the other members of its chain, and 0
     */
    public record Heartbeat(boolean busy, long[] heads) implements Message {
        public static final int TAG = 29;

        public static Heartbeat read(In in) {
            return new Heartbeat(in.bool(), Baggage.readNumbers(in));
        }

        @Override
        public void write(Out out) {
            Baggage.writeNumbers(out.u8(TAG).bool(busy), heads);
        }
    }

    /** From an origin: asks for a {@link Heartbeat}, if only an empty one. */
    public record Ping() implements Message {
        public static final int TAG = 30;

        @Override
        public void write(Out out) {
            out.u8(TAG);
        }
    }

    /** To the thread's origin: it waits for a shard that is out of service. */
    public record Unserved(ThreadId thread, int shard, OutageLength outage) implements Message {
        public static final int TAG = 31;

        public static Unserved read(In in) {
            return new Unserved(ThreadId.read(in), in.count(), OutageLength.values()[in.u8()]);
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.varint(shard).u8(outage.ordinal());
        }
    }

    /**
     * To an origin: the vouchers of these threads, by their numbers, are running out; see {@code Vouchers}.
     *
     * @param askedNanos by the sender's clock
     */
    public record AskVouchers(long askedNanos, long[] threads) implements Message {
        public static final int TAG = 32;

        public static AskVouchers read(In in) {
            return new AskVouchers(in.i64(), Baggage.readNumbers(in));
        }

        @Override
        public void write(Out out) {
            Baggage.writeNumbers(out.u8(TAG).i64(askedNanos), threads);
        }
    }

    /**
     * Answers {@link AskVouchers}.
     *
     * @param triples for each thread that is alive: its number, and its voucher's milliseconds left and cluster time
     */
    public record Vouched(long askedNanos, long[] triples) implements Message {
        public static final int TAG = 33;

        public static Vouched read(In in) {
            return new Vouched(in.i64(), Baggage.readNumbers(in));
        }

        @Override
        public void write(Out out) {
            Baggage.writeNumbers(out.u8(TAG).i64(askedNanos), triples);
        }
    }
}
