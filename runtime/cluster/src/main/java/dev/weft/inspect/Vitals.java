package dev.weft.inspect;

import dev.weft.membership.protocol.Encodings;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.List;

/**
 * A member's measurements.
 *
 * @param values one for each {@link Metric}
 * @param calls every call, from arrival to return, with whatever they called and waited for
 * @param threads every started thread, from start to end
 * @param lockWaits every stay in a monitor's queue that ended with the monitor
 */
public record Vitals(List<Long> values, Histogram calls, Histogram threads, Histogram lockWaits) implements Writable {

    public static Vitals read(In in) {
        return new Vitals(Encodings.numbers(in), Histogram.read(in), Histogram.read(in), Histogram.read(in));
    }

    /** 0 if the member's release is too old to know it. */
    public long get(Metric metric) {
        return metric.ordinal() < values.size() ? values.get(metric.ordinal()) : 0;
    }

    @Override
    public void write(Out out) {
        Encodings.numbers(out, values);
        calls.write(out);
        threads.write(out);
        lockWaits.write(out);
    }
}
