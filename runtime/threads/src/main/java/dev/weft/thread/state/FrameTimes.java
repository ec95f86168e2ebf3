package dev.weft.thread.state;

import dev.weft.inspect.MethodName;
import org.jspecify.annotations.Nullable;

/** What a call runs and how it spends its time, for the metrics and for traces. It is a layer of every {@link Frame}. */
public abstract sealed class FrameTimes permits FrameMarks {
    /** What the frame runs, if it is a call. {@code Meters} counts its times under that name. */
    private @Nullable MethodName method;

    private long onwardNanos;
    private long waitNanos;
    private long lockNanos;

    public final void setMethod(MethodName running) {
        method = running;
    }

    public final @Nullable MethodName method() {
        return method;
    }

    public final void calledOnward(long nanos) {
        onwardNanos += nanos;
    }

    public final void queued(long nanos) {
        lockNanos += nanos;
    }

    public final void waited(long nanos) {
        waitNanos += nanos;
    }

    /** The time spent so far in joining logical threads and in operations on other objects, but for their monitors. */
    public final long onwardNanos() {
        return onwardNanos;
    }

    /** The time spent so far in queueing for monitors. */
    public final long lockNanos() {
        return lockNanos;
    }

    /** The time spent so far in {@code wait}. */
    public final long waitNanos() {
        return waitNanos;
    }

    /** Each layer forgets all that it has; see {@link Frame#reuse}. */
    void clear() {
        method = null;
        onwardNanos = 0;
        waitNanos = 0;
        lockNanos = 0;
    }
}
