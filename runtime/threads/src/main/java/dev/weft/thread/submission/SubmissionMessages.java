package dev.weft.thread.submission;

import dev.weft.model.ThreadId;
import dev.weft.thread.message.Message;
import dev.weft.thread.message.Reply;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/** The messages between a submission's primary and those who ask about it or run it. */
public final class SubmissionMessages {
    private SubmissionMessages() {}

    public record Ask(long number, String id, Request request) implements Message {
        public static final int TAG = 140;

        static Ask read(In in) {
            return new Ask(in.varint(), in.string(), Request.read(in));
        }

        @Override
        public void write(Out out) {
            request.write(out.u8(TAG).varint(number).string(id));
        }
    }

    public record Answer(long number, Reply reply) implements Message {
        public static final int TAG = 141;

        /** The asker is to look for the primary again, a little later. */
        static final Reply AGAIN = Reply.of(Reply.Kind.MOVED, 0);

        static Answer read(In in) {
            return new Answer(in.varint(), Reply.read(in));
        }

        @Override
        public void write(Out out) {
            reply.write(out.u8(TAG).varint(number));
        }
    }

    /** The asker no longer awaits the submission's end. */
    public record Withdraw(long number, String id) implements Message {
        public static final int TAG = 142;

        static Withdraw read(In in) {
            return new Withdraw(in.varint(), in.string());
        }

        @Override
        public void write(Out out) {
            out.u8(TAG).varint(number).string(id);
        }
    }

    /** Gives the receiver a turn. It may come twice, and then only one of the two threads gets to begin. */
    public record Run(String id, String kind, long turn, int attempt, long logBytes) implements Message {
        public static final int TAG = 143;

        static Run of(String id, Head head) {
            return new Run(id, head.kind, head.turn, head.attempts + 1, head.logBytes);
        }

        static Run read(In in) {
            return new Run(in.string(), in.string(), in.varint(), in.count(), in.varint());
        }

        @Override
        public void write(Out out) {
            out.u8(TAG).string(id).string(kind).varints(turn, attempt, logBytes);
        }
    }

    /** A new primary has found this attempt in a head. If its node knows nothing of it, its report was among data that has been lost. */
    public record Found(String id, long turn, ThreadId attempt) implements Message {
        public static final int TAG = 145;

        static Found read(In in) {
            return new Found(in.string(), in.varint(), ThreadId.read(in));
        }

        @Override
        public void write(Out out) {
            attempt.write(out.u8(TAG).string(id).varint(turn));
        }
    }

    /** Has an attempt's node cancel or kill it. */
    public record Raise(ThreadId attempt, SignalId signal, boolean kills) implements Message {
        public static final int TAG = 144;

        static Raise read(In in) {
            return new Raise(ThreadId.read(in), SignalId.read(in), in.bool());
        }

        @Override
        public void write(Out out) {
            attempt.write(out.u8(TAG));
            signal.write(out);
            out.bool(kills);
        }
    }
}
