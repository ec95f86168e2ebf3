package dev.weft.thread.edit;

import dev.weft.model.ThreadId;
import dev.weft.thread.call.Splice;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Message;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/** The messages of an edit, in their order. The <em>mover</em> is the member that asks for it. */
@SuppressWarnings("ArrayRecordComponent") // never compared
public final class EditMessages {
    private EditMessages() {}

    /** Follows the calls to the head, which is to stay where it is. */
    public record Pin(ThreadId thread, long mover, int hops) implements Message {
        public static final int TAG = 100;

        static Pin read(In in) {
            return new Pin(ThreadId.read(in), in.varint(), in.count());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.varint(mover).varint(hops);
        }
    }

    /** The head is pinned on the sender, with that call chain. Without one it is not, and a reason is given if that may last. */
    public record Pinned(ThreadId thread, @Nullable CallChain chain, String whyNot) implements Message {
        public static final int TAG = 101;

        static Pinned read(In in) {
            return new Pinned(ThreadId.read(in), in.bool() ? CallChain.read(in) : null, in.string());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.bool(chain != null);
            if (chain != null) {
                chain.write(out);
            }
            out.string(whyNot);
        }
    }

    /** To the head: nothing is edited after all. */
    public record Unpin(ThreadId thread) implements Message {
        public static final int TAG = 102;

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
        }
    }

    /**
     * The first lap, on which each member opens the edit and makes the changes.
     *
     * @param editors in the order of both laps. The head's member is last
     * @param index the receiver's place among them
     */
    public record Change(
            ThreadId thread,
            long mover,
            long[] editors,
            int index,
            @Nullable HoldMove hold,
            @Nullable Splice splice) implements Message {
        public static final int TAG = 103;

        static Change read(In in) {
            return new Change(
                    ThreadId.read(in),
                    in.varint(),
                    Baggage.readNumbers(in),
                    in.count(),
                    in.bool() ? HoldMove.read(in) : null,
                    in.bool() ? Splice.read(in) : null);
        }

        Change to(int next) {
            return new Change(thread, mover, editors, next, hold, splice);
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            Baggage.writeNumbers(out.varint(mover), editors);
            out.varint(index).bool(hold != null);
            if (hold != null) {
                hold.write(out);
            }
            out.bool(splice != null);
            if (splice != null) {
                splice.write(out);
            }
        }
    }

    /** The second lap: all have made the changes, so each goes by its new call chain. */
    public record Close(ThreadId thread, long mover, long[] editors, int index) implements Message {
        public static final int TAG = 104;

        static Close read(In in) {
            return new Close(ThreadId.read(in), in.varint(), Baggage.readNumbers(in), in.count());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            Baggage.writeNumbers(out.varint(mover), editors);
            out.varint(index);
        }
    }

    /** To the mover: the edit has come to its end. With a reason, that is since the thread has died on the first lap. */
    public record Over(ThreadId thread, String failure) implements Message {
        public static final int TAG = 105;

        static Over read(In in) {
            return new Over(ThreadId.read(in), in.string());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.string(failure);
        }
    }
}
