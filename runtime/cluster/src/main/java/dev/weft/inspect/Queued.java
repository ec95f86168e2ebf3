package dev.weft.inspect;

import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/**
 * An edge of the waits-for graph.
 *
 * @param sinceNanos when the thread joined the queue, by its member's clock; it tells this stay from any other
 */
public record Queued(ThreadId thread, String object, ThreadId holder, long sinceNanos, long millis)
        implements Writable {
    public static Queued read(In in) {
        return new Queued(ThreadId.read(in), in.string(), ThreadId.read(in), in.i64(), in.varint());
    }

    @Override
    public void write(Out out) {
        thread.write(out);
        holder.write(out.string(object));
        out.i64(sinceNanos).varint(millis);
    }
}
