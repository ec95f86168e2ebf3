package dev.weft.thread.change;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/** The submission whose task has committed a transaction. The transaction's ID is kept for as long as that one's. */
public record IdKeeper(String submission, long acceptedMillis) implements Writable {
    public static IdKeeper read(In in) {
        return new IdKeeper(in.string(), in.i64());
    }

    @Override
    public void write(Out out) {
        out.string(submission).i64(acceptedMillis);
    }
}
