package dev.weft.thread.message;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/**
 * What travels with the head of a thread, in calls and in returns alike.
 *
 * @param interrupted the interrupt status
 * @param permit whether the application has unparked the thread; see {@code JavaThreads}
 * @param loading whether the call was made to load an object's state
 * @param named see {@code Lifetime.markNamed}
 * @param thawed whether the sender, or a member that the thread called from there, has just been paused
 * @param progressMillis see {@code Progress}
 * @param contended see {@code MonitorUse.contended}
 * @param raised pairs of a sender and the number of its newest interrupt that has been raised
 * @param reports see {@code ReportTrail}
 * @param deps the unsaved records that the thread has seen
 * @param anchors where the thread holds an application lock between calls; see {@code AppLocks}
 * @param context see {@code ThreadContext}
 * @param vouchedUntil a cluster time; see {@code Voucher}
 */
public record Baggage(
        boolean interrupted,
        boolean permit,
        boolean loading,
        boolean named,
        boolean thawed,
        int progressMillis,
        int contended,
        long[] raised,
        int reports,
        Deps deps,
        long[] anchors,
        byte[] context,
        long vouchedUntil)
        implements Writable {
    public static final long[] NONE = {};

    public static Baggage read(In in) {
        int flags = in.count();
        return new Baggage(
                (flags & 1) != 0,
                (flags & 4) != 0,
                (flags & 2) != 0,
                (flags & 16) != 0,
                (flags & 32) != 0,
                in.count(),
                flags >>> 6,
                readNumbers(in),
                in.count(),
                Deps.read(in),
                readNumbers(in),
                (flags & 8) != 0 ? in.bytes() : Reply.EMPTY,
                in.i64());
    }

    @Override
    public void write(Out out) {
        out.varint((interrupted ? 1 : 0)
                | (loading ? 2 : 0)
                | (permit ? 4 : 0)
                | (context.length > 0 ? 8 : 0)
                | (named ? 16 : 0)
                | (thawed ? 32 : 0)
                | (contended << 6));
        out.varint(progressMillis);
        writeNumbers(out, raised);
        deps.write(out.varint(reports));
        writeNumbers(out, anchors);
        if (context.length > 0) {
            out.bytes(context);
        }
        out.i64(vouchedUntil);
    }

    public static long[] readNumbers(In in) {
        int count = in.count();
        long[] numbers = count == 0 ? NONE : new long[count];
        for (int i = 0; i < count; i++) {
            numbers[i] = in.varint();
        }
        return numbers;
    }

    public static void writeNumbers(Out out, long[] numbers) {
        out.varint(numbers.length);
        for (long number : numbers) {
            out.varint(number);
        }
    }
}
