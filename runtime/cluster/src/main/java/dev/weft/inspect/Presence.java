package dev.weft.inspect;

import dev.weft.membership.protocol.Encodings;
import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One member's part of a thread, at one instant.
 *
 * @param birth set at the origin
 * @param attempt set at the origin of a retry: the thread that runs its task now
 * @param death why it is dead, or empty
 * @param object the one that it awaits, or else runs in, or empty
 * @param awaited set while it queues or waits
 * @param transactionRuns how often its transaction has begun, or 0 if it is in none
 * @param holds the monitors that it holds on this member
 * @param others the members that this one knows to have other parts
 * @param visits its stack on this member, outermost first; empty unless asked for
 */
public record Presence(
        ThreadId thread,
        Births.@Nullable Birth birth,
        @Nullable ThreadId attempt,
        ThreadState state,
        String death,
        String object,
        @Nullable Awaited awaited,
        int transactionRuns,
        List<String> holds,
        List<Long> others,
        List<Visit> visits)
        implements Writable {

    /** Who holds the monitor now, if anyone, and how long the thread has queued or waited. */
    public record Awaited(@Nullable ThreadId holder, long millis) {}

    /**
     * A stretch of the stack that lies in one object, or in none.
     *
     * @param lines innermost first, without the runtime's
     * @param calledLine the line of the method that it calls on another member; empty if it asks for anything else
     * @param callee the member that it calls, or 0 if the next visit is on this one or there is none
     * @param progress never falls along a thread's chain, so it orders the visits of different members
     */
    public record Visit(String object, List<String> lines, String calledLine, long callee, int progress)
            implements Writable {
        static Visit read(In in) {
            return new Visit(in.string(), Encodings.list(in, In::string), in.string(), in.varint(), in.count());
        }

        @Override
        public void write(Out out) {
            Encodings.list(out.string(object), lines, (line, to) -> to.string(line));
            out.string(calledLine).varint(callee).varint(progress);
        }
    }

    public static Presence read(In in) {
        return new Presence(
                ThreadId.read(in),
                in.bool() ? Births.Birth.read(in) : null,
                LockState.readOptional(in),
                ThreadState.read(in),
                in.string(),
                in.string(),
                in.bool() ? new Awaited(LockState.readOptional(in), in.varint()) : null,
                in.count(),
                Encodings.list(in, In::string),
                Encodings.numbers(in),
                Encodings.list(in, Visit::read));
    }

    @Override
    public void write(Out out) {
        thread.write(out);
        out.bool(birth != null);
        if (birth != null) {
            birth.write(out);
        }
        LockState.writeOptional(out, attempt);
        state.write(out);
        out.string(death).string(object).bool(awaited != null);
        if (awaited != null) {
            LockState.writeOptional(out, awaited.holder());
            out.varint(awaited.millis());
        }
        Encodings.list(out.varint(transactionRuns), holds, (hold, to) -> to.string(hold));
        Encodings.numbers(out, others);
        Encodings.list(out, visits);
    }
}
