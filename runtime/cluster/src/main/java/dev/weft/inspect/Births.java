package dev.weft.inspect;

import dev.weft.membership.protocol.Encodings;
import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.List;

/** How many of a member's own threads match, and the oldest of them, in no order. */
public record Births(int count, List<Birth> oldest) implements Writable {
    /** A thread as its origin knows it. The name is empty if it has none. */
    public record Birth(ThreadId thread, String name, long ageMillis) implements Writable {
        static Birth read(In in) {
            return new Birth(ThreadId.read(in), in.string(), in.varint());
        }

        @Override
        public void write(Out out) {
            thread.write(out);
            out.string(name).varint(ageMillis);
        }
    }

    public static Births read(In in) {
        return new Births(in.count(), Encodings.list(in, Birth::read));
    }

    @Override
    public void write(Out out) {
        Encodings.list(out.varint(count), oldest);
    }
}
