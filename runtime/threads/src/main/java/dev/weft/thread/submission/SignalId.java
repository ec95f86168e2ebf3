package dev.weft.thread.submission;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/** Names one cancel or kill by its request, so that it is raised once however often it is passed on. */
record SignalId(long sender, long request) implements Writable {
    static final SignalId NONE = new SignalId(0, 0);

    static SignalId read(In in) {
        return new SignalId(in.varint(), in.varint());
    }

    @Override
    public void write(Out out) {
        out.varint(sender).varint(request);
    }
}
