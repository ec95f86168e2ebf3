package dev.weft.thread.transaction;

import dev.weft.membership.protocol.Encodings;
import dev.weft.model.ThreadId;
import dev.weft.thread.change.Decision;
import dev.weft.thread.message.Message;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.List;

/** The messages that end a transaction. */
public final class TransactionMessages {
    private TransactionMessages() {}

    /** From the origin, to each member on which the transaction may still keep a monitor. A commit's decision is saved by now. */
    public record End(ThreadId thread, boolean commits) implements Message {
        public static final int TAG = 90;

        public static End read(In in) {
            return new End(ThreadId.read(in), in.bool());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.bool(commits);
        }
    }

    /** The answer, once those monitors have passed on. */
    public record Ended(ThreadId thread) implements Message {
        public static final int TAG = 91;

        public static Ended read(In in) {
            return new Ended(ThreadId.read(in));
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
        }
    }

    /** From the member that has just committed, to those on which a busy monitor may be kept. The records include the decision. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    public record Decided(ThreadId thread, long attempt, byte[] records) implements Message {
        public static final int TAG = 93;

        public static Decided read(In in) {
            return new Decided(ThreadId.read(in), in.varint(), in.bytes());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.varint(attempt).bytes(records);
        }
    }

    /** To the primary of these decisions. Each is listed once for each object whose committed state is now saved without an intent. */
    public record Settled(List<Decision> decisions) implements Message {
        public static final int TAG = 92;

        public static Settled read(In in) {
            return new Settled(Encodings.list(in, Decision::read));
        }

        @Override
        public void write(Out out) {
            Encodings.list(out.u8(TAG), decisions);
        }
    }
}
