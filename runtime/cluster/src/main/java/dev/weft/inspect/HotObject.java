package dev.weft.inspect;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.Comparator;

/** An object's estimated load over the last few seconds. */
public record HotObject(String object, int callsPerSecond, int queuedPerSecond) implements Writable {
    /** Members cut their lists in this order, and tools merge them in it. */
    public static final Comparator<HotObject> HOTTEST_FIRST = Comparator.comparingInt(
                    (HotObject hot) -> -(hot.callsPerSecond + hot.queuedPerSecond))
            .thenComparing(HotObject::object);

    public static HotObject read(In in) {
        return new HotObject(in.string(), in.count(), in.count());
    }

    @Override
    public void write(Out out) {
        out.string(object).varint(callsPerSecond).varint(queuedPerSecond);
    }
}
