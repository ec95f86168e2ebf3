package dev.weft.thread.lifecycle;

import dev.weft.model.ThreadId;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Message;
import dev.weft.thread.message.Reply;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/** The messages that ask after threads, and that tell their origin of overload. */
public final class LifecycleMessages {
    private LifecycleMessages() {}

    /** Asks a thread's origin for its outcome, or only whether it is alive. */
    public record Join(long query, ThreadId thread, boolean probe, boolean wantsResult) implements Message {
        public static final int TAG = 6;

        public static Join read(In in) {
            return new Join(in.varint(), ThreadId.read(in), in.bool(), in.bool());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG).varint(query));
            out.bool(probe).bool(wantsResult);
        }
    }

    public record Joined(long query, Reply reply) implements Message {
        public static final int TAG = 7;

        public static Joined read(In in) {
            return new Joined(in.varint(), Reply.read(in));
        }

        @Override
        public void write(Out out) {
            reply.write(out.u8(TAG).varint(query));
        }
    }

    public record Unjoin(long query, ThreadId thread) implements Message {
        public static final int TAG = 8;

        public static Unjoin read(In in) {
            return new Unjoin(in.varint(), ThreadId.read(in));
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG).varint(query));
        }
    }

    /**
     * From an origin to its {@link Witnesses}: the {@link ThreadNumbers} of threads that have ended without failing.
     *
     * @param isAll these are all so far, and each later one will follow
     * @param forgotten see {@link ThreadNumbers#forgotten}
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Ends(boolean isAll, long forgotten, long[] pairs) implements Message {
        public static final int TAG = 23;

        public static Ends read(In in) {
            return new Ends(in.bool(), in.varint() - 1, Baggage.readNumbers(in));
        }

        @Override
        public void write(Out out) {
            Baggage.writeNumbers(out.u8(TAG).bool(isAll).varint(forgotten + 1), pairs);
        }
    }

    /** Asks a node about that thread. {@link Joined} answers with a {@link Witnesses.Word}. */
    public record AskEnded(long query, ThreadId thread) implements Message {
        public static final int TAG = 24;

        public static AskEnded read(In in) {
            return new AskEnded(in.varint(), ThreadId.read(in));
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG).varint(query));
        }
    }

    /** Asks whether a thread would fail if the receiver left. {@link Joined} answers. */
    public record AskBusy(long query, boolean failsThreads) implements Message {
        public static final int TAG = 13;

        public static AskBusy read(In in) {
            return new AskBusy(in.varint(), in.bool());
        }

        @Override
        public void write(Out out) {
            out.u8(TAG).varint(query).bool(failsThreads);
        }
    }

    /** From an origin: asks for a {@link Census}. */
    public record AskCount() implements Message {
        public static final int TAG = 14;

        @Override
        public void write(Out out) {
            out.u8(TAG);
        }
    }

    /**
     * Answers {@link AskCount}.
     *
     * @param ordinaryAway from the origin itself: its ordinary threads that are elsewhere, where they pass for started ones
     */
    public record Counted(int idle, int ordinaryAway, boolean overloaded) implements Message {
        public static final int TAG = 28;

        public static Counted read(In in) {
            return new Counted((int) in.varint(), (int) in.varint(), in.bool());
        }

        @Override
        public void write(Out out) {
            out.u8(TAG).varint(idle).varint(ordinaryAway).bool(overloaded);
        }
    }
}
