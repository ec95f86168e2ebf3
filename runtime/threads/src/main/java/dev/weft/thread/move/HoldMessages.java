package dev.weft.thread.move;

import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Message;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/** The messages with which a borrowed object goes home while a thread holds it. */
@SuppressWarnings("ArrayRecordComponent") // never compared
public final class HoldMessages {
    private HoldMessages() {}

    /**
     * What the hold has done so far.
     *
     * @param marks the fields that it may have changed
     * @param wasNotified see {@code Monitor.takeNotification}
     */
    public record Hold(long token, long marks, boolean wasNotified) implements Writable {
        static Hold read(In in) {
            return new Hold(in.varint(), in.i64(), in.bool());
        }

        @Override
        public void write(Out out) {
            out.varint(token).i64(marks).bool(wasNotified);
        }
    }

    /**
     * To the primary, from a borrower that has an edit open among those members.
     *
     * @param chain the thread's call chain up to the hold
     * @param term names the loan
     * @param followed the object's open records
     * @param hasCallers see {@link Landings#note}
     * @param shared the state with the hold's changes, and the values that lead into it
     */
    public record Offer(
            ThreadId thread,
            long[] editors,
            CallChain chain,
            Ref ref,
            int term,
            Hold hold,
            byte[] followed,
            boolean hasCallers,
            int waiters,
            byte[] shared)
            implements Message {
        public static final int TAG = 106;

        static Offer read(In in) {
            return new Offer(
                    ThreadId.read(in),
                    Baggage.readNumbers(in),
                    CallChain.read(in),
                    Ref.read(in),
                    in.count(),
                    Hold.read(in),
                    in.bytes(),
                    in.bool(),
                    in.count(),
                    in.bytes());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            Baggage.writeNumbers(out, editors);
            chain.write(out);
            ref.write(out);
            hold.write(out.varint(term));
            out.bytes(followed).bool(hasCallers).varint(waiters).bytes(shared);
        }
    }

    /** The answer. A refusal has a reason, as a clause about the thread, if the same offer would be refused again. */
    public record Verdict(ThreadId thread, boolean isTaken, String whyNot) implements Message {
        public static final int TAG = 107;

        static Verdict read(In in) {
            return new Verdict(ThreadId.read(in), in.bool(), in.string());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.bool(isTaken).string(whyNot);
        }
    }
}
