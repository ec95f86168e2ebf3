package dev.weft.thread.fencing;

import dev.weft.model.ThreadId;
import dev.weft.thread.message.Message;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/** The messages that stop a dead thread on every member. */
public final class FencingMessages {
    private FencingMessages() {}

    /** The thread is dead; see {@code TerminationEcho}, and {@code LostMonitors} for {@code reach}. {@code Reasons} may leave the reason out. */
    public record Dead(ThreadId thread, Answer answer, int reach, String reason) implements Message {
        public static final int TAG = 4;

        /** When the sender wants {@link Stopped}. The order is part of the wire format. */
        public enum Answer {
            NONE,
            AT_ONCE,
            WHEN_STOPPED_THERE,
            WHEN_STOPPED
        }

        Dead because(String other) {
            return new Dead(thread, answer, reach, other);
        }

        public static Dead read(In in) {
            return new Dead(ThreadId.read(in), Dead.Answer.values()[in.u8()], in.count(), in.string());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.u8(answer.ordinal()).varint(reach).string(reason);
        }
    }

    /** Answers {@link Dead}. It is {@code local} if that asked only about the part on the sender. */
    public record Stopped(ThreadId thread, boolean local) implements Message {
        public static final int TAG = 5;

        public static Stopped read(In in) {
            return new Stopped(ThreadId.read(in), in.bool());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.bool(local);
        }
    }

    /** The sender and all later members of the chain know that the thread is dead; see {@code NoticeEcho}. */
    public record Heard(ThreadId thread) implements Message {
        public static final int TAG = 70;

        public static Heard read(In in) {
            return new Heard(ThreadId.read(in));
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
        }
    }

    /** To a callee: the thread is dead, and a private lock waits for the end of its call of that depth; see {@code OpenCalls}. */
    public record IsCallOver(ThreadId thread, int depth, String reason) implements Message {
        public static final int TAG = 73;

        public static IsCallOver read(In in) {
            return new IsCallOver(ThreadId.read(in), in.count(), in.string());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.varint(depth).string(reason);
        }
    }

    /** Answers {@link IsCallOver}, once it is. */
    public record CallOver(ThreadId thread, int depth) implements Message {
        public static final int TAG = 74;

        public static CallOver read(In in) {
            return new CallOver(ThreadId.read(in), in.count());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.varint(depth);
        }
    }

    /** To a monitor's owner: a dead thread is about to run handlers inside it; see {@code Reclaims}. */
    public record Reclaim(ThreadId thread, long monitor, String reason) implements Message {
        public static final int TAG = 71;

        public static Reclaim read(In in) {
            return new Reclaim(ThreadId.read(in), in.i64(), in.string());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.i64(monitor).string(reason);
        }
    }

    /** Answers {@link Reclaim}. Unless {@code held}, the thread queues, and a second answer follows. */
    public record Reclaimed(ThreadId thread, long monitor, boolean held) implements Message {
        public static final int TAG = 72;

        public static Reclaimed read(In in) {
            return new Reclaimed(ThreadId.read(in), in.i64(), in.bool());
        }

        @Override
        public void write(Out out) {
            thread.write(out.u8(TAG));
            out.i64(monitor).bool(held);
        }
    }
}
