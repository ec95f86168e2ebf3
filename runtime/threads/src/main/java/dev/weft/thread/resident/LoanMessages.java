package dev.weft.thread.resident;

import dev.weft.model.Ref;
import dev.weft.thread.message.Message;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/** The messages between an object's borrower and its shard's primary. */
public final class LoanMessages {
    private LoanMessages() {}

    /**
     * From the borrower of an object to its shard's primary: write this value, or take the object back.
     *
     * @param followed the open records that the value follows
     * @param value for a return, its note
     */
    public record LoanWrite(long request, Ref ref, int term, boolean giveBack, byte[] followed, byte @Nullable [] value)
            implements Message {
        public static final int TAG = 11;

        public static LoanWrite read(In in) {
            return new LoanWrite(
                    in.varint(), Ref.read(in), in.count(), in.bool(), in.bytes(), in.bool() ? in.bytes() : null);
        }

        @Override
        public void write(Out out) {
            ref.write(out.u8(TAG).varint(request));
            out.varint(term).bool(giveBack).bytes(followed).bool(value != null);
            if (value != null) {
                out.bytes(value);
            }
        }
    }

    /**
     * The answer. A request that is not {@code taken} must be sent again.
     *
     * @param records the object's open records after the write, or none if they are all saved
     */
    public record LoanWritten(long request, boolean taken, byte[] records) implements Message {
        public static final int TAG = 12;

        public static LoanWritten read(In in) {
            return new LoanWritten(in.varint(), in.bool(), in.bytes());
        }

        @Override
        public void write(Out out) {
            out.u8(TAG).varint(request).bool(taken).bytes(records);
        }
    }

    /** From a primary to a slow borrower of its objects: say when you have caught up. */
    public record AskCalm(int shard, int term) implements Message {
        public static final int TAG = 19;

        public static AskCalm read(In in) {
            return new AskCalm(in.count(), in.count());
        }

        @Override
        public void write(Out out) {
            out.u8(TAG).varint(shard).varint(term);
        }
    }

    /**
     * The answer.
     *
     * @param isSo false in an earlier one, which says that the borrower has a backlog
     */
    public record Calm(int shard, int term, boolean isSo) implements Message {
        public static final int TAG = 20;

        public static Calm read(In in) {
            return new Calm(in.count(), in.count(), in.bool());
        }

        @Override
        public void write(Out out) {
            out.u8(TAG).varint(shard).varint(term).bool(isSo);
        }
    }

    /**
     * From a borrower to the primary of a later generation: the objects that it still has, as in a hand-over's note.
     */
    public record LoanClaim(int shard, int generation, byte[] note) implements Message {
        public static final int TAG = 15;

        public static LoanClaim read(In in) {
            return new LoanClaim(in.count(), in.count(), in.bytes());
        }

        @Override
        public void write(Out out) {
            out.u8(TAG).varint(shard).varint(generation).bytes(note);
        }
    }

    /** The claim is not {@code taken} if the receiver does not serve that generation. */
    public record LoanClaimed(int shard, int generation, boolean taken) implements Message {
        public static final int TAG = 16;

        public static LoanClaimed read(In in) {
            return new LoanClaimed(in.count(), in.count(), in.bool());
        }

        @Override
        public void write(Out out) {
            out.u8(TAG).varint(shard).varint(generation).bool(taken);
        }
    }
}
