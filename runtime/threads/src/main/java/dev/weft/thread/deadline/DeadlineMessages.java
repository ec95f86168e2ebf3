package dev.weft.thread.deadline;

import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.head.Outcall;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Message;
import dev.weft.thread.message.OutageLength;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/** The messages by which an origin hears how its threads get on, and vouches for them. */
public final class DeadlineMessages {
    private DeadlineMessages() {}

    /** One entry of a list of changes: the thread with that number comes to rest, or leaves it. Never 0. */
    public static long change(long thread, boolean atRest) {
        return thread << 1 | (atRest ? 1 : 0);
    }

    static long threadOf(long change) {
        return change >>> 1;
    }

    static boolean isAtRest(long change) {
        return (change & 1) != 0;
    }

    /**
     * To an origin; see {@code Heartbeats}.
     *
     * @param sentAt a cluster time
     * @param busy the sender is slow with that origin's threads because of its load
     * @param heads for each thread that is making progress: its number, the other members of its chain, and 0. The number is
     *     negated if the thread has only ended some slow steps
     * @param rests {@linkplain #change changes}, in order: which of these reports stand, and which reports are retracted
     */
    public record Heartbeat(long sentAt, boolean busy, long[] heads, long[] rests) implements Message {
        public static final int TAG = 29;

        public static Heartbeat read(In in) {
            return new Heartbeat(in.i64(), in.bool(), Baggage.readNumbers(in), Baggage.readNumbers(in));
        }

        @Override
        public void write(Out out) {
            Baggage.writeNumbers(out.u8(TAG).i64(sentAt).bool(busy), heads);
            Baggage.writeNumbers(out, rests);
        }
    }

    /**
     * Comes before a busy member's {@link Heartbeat} in a large cluster: its load may hold up the calls of these threads, by their numbers.
     *
     * @param all it is sending a long message for one, which may hold up any
     */
    public record Held(boolean all, long[] threads) implements Message {
        public static final int TAG = 35;

        public static Held read(In in) {
            return new Held(in.bool(), Baggage.readNumbers(in));
        }

        @Override
        public void write(Out out) {
            Baggage.writeNumbers(out.u8(TAG).bool(all), threads);
        }
    }

    /**
     * From an origin, towards the head of an overdue call: may a slow node be what holds it up? See {@code SlowPaths}.
     *
     * @param depth with the hop, it names the call that is being followed, as in {@code Follow}
     * @param stepsLeft it ends a search that edits have led in a circle
     */
    public record AskIfSlow(ThreadId thread, int depth, long hop, int stepsLeft) implements Message {
        public static final int TAG = 36;

        /** For the origin itself. */
        static AskIfSlow first(ThreadId thread) {
            return new AskIfSlow(thread, 0, Outcall.STAYS, Limits.CALL_DEPTH);
        }

        public AskIfSlow following(int callDepth, long callHop) {
            return new AskIfSlow(thread, callDepth, callHop, stepsLeft - 1);
        }

        public static AskIfSlow read(In in) {
            return new AskIfSlow(ThreadId.read(in), in.count(), in.i64(), in.count());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.varint(depth).i64(hop).varint(stepsLeft);
        }
    }

    /** Answers {@link AskIfSlow} with yes. Nobody answers no. */
    public record IsSlow(ThreadId thread) implements Message {
        public static final int TAG = 37;

        public static IsSlow read(In in) {
            return new IsSlow(ThreadId.read(in));
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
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
     * To an origin: the vouchers of these threads, by their numbers, are running out; see {@code Vouchers}. It asks for the
     * sender's blanket too.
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

    /**
     * From an origin: a blanket voucher for its threads that are at rest once these changes are made; see {@code Rests}.
     *
     * @param millis how long it runs from {@code askedNanos} on, or 0 if it answers no question
     * @param until its end as a cluster time
     * @param changes see {@link #change}, in order
     */
    public record Covered(long askedNanos, long millis, long until, long[] changes) implements Message {
        public static final int TAG = 34;

        public static Covered read(In in) {
            return new Covered(in.i64(), in.varint(), in.i64(), Baggage.readNumbers(in));
        }

        @Override
        public void write(Out out) {
            Baggage.writeNumbers(out.u8(TAG).i64(askedNanos).varint(millis).i64(until), changes);
        }
    }
}
