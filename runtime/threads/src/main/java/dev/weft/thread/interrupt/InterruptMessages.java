package dev.weft.thread.interrupt;

import dev.weft.model.ThreadId;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Message;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/** The messages that find a thread's head and ask it, apart from the interrupt itself. */
public final class InterruptMessages {
    private InterruptMessages() {}

    /** To an interrupt's sender: it has been raised, or the thread is over. */
    public record Raised(long number) implements Message {
        public static final int TAG = 3;

        public static Raised read(In in) {
            return new Raised(in.varint());
        }

        @Override
        public void write(Out out) {
            out.u8(TAG).varint(number);
        }
    }

    /** To a tracker: the head is at rest on the sender. A thread's numbers rise. */
    public record Report(ThreadId thread, int number) implements Message {
        public static final int TAG = 40;

        public static Report read(In in) {
            return new Report(ThreadId.read(in), in.count());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.varint(number);
        }
    }

    /** To a tracker: reports that no longer hold, each as its thread's origin and number, and its own number. */
    public record Retract(long[] triples) implements Message {
        public static final int TAG = 41;

        public static Retract read(In in) {
            return new Retract(Baggage.readNumbers(in));
        }

        @Override
        public void write(Out out) {
            Baggage.writeNumbers(out.u8(TAG), triples);
        }
    }

    /** To an interrupt's sender: the head was last reported by that member. With 0, its place is not known. */
    public record Redirect(long number, long member) implements Message {
        public static final int TAG = 42;

        public static Redirect read(In in) {
            return new Redirect(in.varint(), in.varint());
        }

        @Override
        public void write(Out out) {
            out.u8(TAG).varint(number).varint(member);
        }
    }

    /** Towards a thread's head: a question that {@link HeadStatus} answers, or with no asker an unpark. */
    public record ToHead(ThreadId thread, long asker, long question) implements Message {
        public static final int TAG = 43;

        public static ToHead unpark(ThreadId thread) {
            return new ToHead(thread, 0, 0);
        }

        public boolean isUnpark() {
            return asker == 0;
        }

        public static ToHead read(In in) {
            return new ToHead(ThreadId.read(in), in.varint(), in.varint());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.varint(asker).varint(question);
        }
    }

    public record HeadStatus(long question, Thread.State state, boolean interrupted) implements Message {
        public static final int TAG = 44;

        public static HeadStatus read(In in) {
            return new HeadStatus(in.varint(), Thread.State.values()[in.u8()], in.bool());
        }

        @Override
        public void write(Out out) {
            out.u8(TAG).varint(question).u8(state.ordinal()).bool(interrupted);
        }
    }
}
