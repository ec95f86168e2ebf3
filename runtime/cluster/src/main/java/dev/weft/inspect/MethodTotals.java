package dev.weft.inspect;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/** Every call of one method that has ended on a member, by the parts of {@link CallTime}. */
public record MethodTotals(
        MethodName method, Histogram total, Histogram own, Histogram lock, Histogram onward, Histogram waiting)
        implements Writable {
    public MethodTotals(MethodName method) {
        this(method, new Histogram(), new Histogram(), new Histogram(), new Histogram(), new Histogram());
    }

    public static MethodTotals read(In in) {
        return new MethodTotals(
                MethodName.read(in),
                Histogram.read(in),
                Histogram.read(in),
                Histogram.read(in),
                Histogram.read(in),
                Histogram.read(in));
    }

    @Override
    public void write(Out out) {
        method.write(out);
        total.write(out);
        own.write(out);
        lock.write(out);
        onward.write(out);
        waiting.write(out);
    }
}
