package dev.weft.inspect;

import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/** That thread runs the task of that submission. */
public record AttemptOf(ThreadId thread, String submission) implements Writable {
    public static AttemptOf read(In in) {
        return new AttemptOf(ThreadId.read(in), in.string());
    }

    @Override
    public void write(Out out) {
        thread.write(out);
        out.string(submission);
    }
}
