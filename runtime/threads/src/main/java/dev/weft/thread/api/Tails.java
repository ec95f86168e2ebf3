package dev.weft.thread.api;

import dev.weft.inspect.MethodName;
import dev.weft.model.Ref;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.ThreadSegment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finishes the frames that have left their objects with their last calls; see {@code docs/internals/travel.md}. */
public interface Tails {
    /** For an application whose frames never leave. */
    Tails NONE = new Tails() {
        @Override
        public boolean canFinishOn(long member) {
            return false;
        }

        @Override
        public Ending answer(ThreadSegment segment, byte[] reply) {
            throw new IllegalStateException("this application's frames do not travel");
        }

        @Override
        public List<StackTraceElement> stackOf(byte[] frame) {
            return List.of();
        }
    };

    /** The way of one reply through a call's tails, innermost first. For the calling thread, without the lock. */
    interface Ending {
        /** Runs the rest of the frame, whose outcome then takes the reply's place. Returns its method. */
        MethodName finish(Ref object, byte[] frame);

        byte[] reply();
    }

    /** Whether that member is known to have the very code that this one has. Under the lock. */
    boolean canFinishOn(long member);

    /** A travelling call has ended here with that reply. */
    Ending answer(ThreadSegment segment, byte[] reply);

    /** The same in an attempt, which any error loses. Null if the tails need a thread. */
    default @Nullable Ending maybeAnswer(Attempt attempt, byte[] reply) {
        return null;
    }

    /** The method that the frame has called, and then its own, innermost first. It loads no class, so it may run under the lock. */
    List<StackTraceElement> stackOf(byte[] frame);
}
