package dev.weft.placement;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/** How many round trips a node has timed, to its disk or over its network, and how long they have taken together. */
public record Trips(long count, long micros) implements Writable {
    public static final Trips NONE = new Trips(0, 0);

    static Trips read(In in) {
        return new Trips(in.varint(), in.varint());
    }

    @Override
    public void write(Out out) {
        out.varint(count).varint(micros);
    }

    public Trips plus(Trips more) {
        return new Trips(count + more.count, micros + more.micros);
    }

    public Trips since(Trips earlier) {
        return new Trips(count - earlier.count, micros - earlier.micros);
    }

    public long meanMicros() {
        return micros / Math.max(1, count);
    }
}
