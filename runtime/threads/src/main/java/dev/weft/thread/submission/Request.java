package dev.weft.thread.submission;

import dev.weft.model.ThreadId;
import dev.weft.thread.api.Ending;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/**
 * What a member asks of the primary that has a submission. Each may be asked again, of that primary or the next. Unless it says
 * otherwise, its answer is the {@link Head}, or empty if the ID names no submission.
 */
@SuppressWarnings("ArrayRecordComponent") // never compared
sealed interface Request extends Writable {
    static Request read(In in) {
        int tag = in.u8();
        return switch (tag) {
            case 0 -> new Submit(in.string(), in.bytes());
            case 1 -> new Look(in.bool(), in.bool());
            case 2 -> new Signal(Signal.Kind.values()[in.u8()]);
            case 3 -> new Begin(in.varint(), ThreadId.read(in));
            case 4 -> new Page(in.count());
            case 5 -> new Step(in.varint(), ThreadId.read(in), in.count(), in.bytes());
            case 6 -> new Over(in.varint(), ThreadId.read(in), Over.Cause.values()[in.u8()], Ending.read(in));
            default -> throw new IllegalArgumentException("unknown request about a submission: " + tag);
        };
    }

    /** Makes the submission unless its ID is in use. The task is the first entry of its log. */
    record Submit(String kind, byte[] task) implements Request {
        @Override
        public void write(Out out) {
            out.u8(0).string(kind).bytes(task);
        }
    }

    /** Asks how it stands, at once or when it has ended. */
    record Look(boolean awaitsEnd, boolean withOutcome) implements Request {
        @Override
        public void write(Out out) {
            out.u8(1).bool(awaitsEnd).bool(withOutcome);
        }
    }

    /** The primary passes a cancel or a kill on to the attempt. An interrupt is its sender's to raise, since that waits for it. */
    record Signal(Kind kind) implements Request {
        enum Kind {
            INTERRUPT,
            CANCEL,
            KILL
        }

        @Override
        public void write(Out out) {
            out.u8(2).u8(kind.ordinal());
        }
    }

    /** The answer is empty unless the turn is that thread's. */
    record Begin(long turn, ThreadId thread) implements Request {
        @Override
        public void write(Out out) {
            thread.write(out.u8(3).varint(turn));
        }
    }

    /** The answer is that page of the log, or empty. */
    record Page(int index) implements Request {
        @Override
        public void write(Out out) {
            out.u8(4).varint(index);
        }
    }

    /** Makes the entry that one of the log. The answer is whether the turn is still that thread's. */
    record Step(long turn, ThreadId thread, int index, byte[] entry) implements Request {
        @Override
        public void write(Out out) {
            thread.write(out.u8(5).varint(turn));
            out.varint(index).bytes(entry);
        }
    }

    /**
     * The attempt has ended, or is fenced. The answer is empty.
     *
     * @param ending the outcome, or else the reason
     */
    record Over(long turn, ThreadId thread, Cause cause, Ending ending) implements Request {
        enum Cause {
            OUTCOME,
            FAILURE,
            /** A failure that says nothing against the task. */
            OUTAGE,
            /** The next may begin at once. */
            DRAIN,
            /** The node has run nothing, and another is to try. */
            DECLINED
        }

        static Over because(long turn, ThreadId thread, Cause cause, String reason) {
            return new Over(turn, thread, cause, Ending.of(Ending.Kind.FAILED, reason));
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(6).varint(turn));
            ending.write(out.u8(cause.ordinal()));
        }
    }
}
