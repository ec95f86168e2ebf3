package dev.weft.latency;

import dev.weft.inspect.CallTime;
import dev.weft.inspect.MethodName;
import dev.weft.inspect.RecentCalls;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The slowest calls of one minute, by one rank. A method of an object has at most one place, so that the slowest object
 * does not hide the next.
 */
final class SlowestCalls {
    private static final long SHORTEST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private record Kept(MethodName method, Ref object, ThreadId thread, CallTime time, long endNanos, long nanos) {}

    /** The slowest comes first. */
    private final List<Kept> kept = new ArrayList<>();

    private long thresholdNanos = SHORTEST_NANOS;

    /** The call took that many nanoseconds by this rank. Returns what the next must exceed to be worth an offer. */
    long offer(long nanos, MethodName method, Ref object, ThreadId thread, EndedCall call) {
        if (nanos > thresholdNanos) {
            keep(nanos, method, object, thread, call);
        }
        return thresholdNanos;
    }

    private void keep(long nanos, MethodName method, Ref object, ThreadId thread, EndedCall call) {
        int place = 0;
        for (int i = 0; i < kept.size(); i++) {
            Kept other = kept.get(i);
            boolean same = other.object.equals(object) && other.method.equals(method);
            if (other.nanos >= nanos) {
                if (same) {
                    return;
                }
                place++;
            } else if (same) {
                kept.remove(i);
                break;
            }
        }
        kept.add(place, new Kept(method, object, thread, call.time(), call.endNanos, nanos));
        if (kept.size() > RecentCalls.SLOWEST) {
            kept.removeLast();
        }
        if (kept.size() == RecentCalls.SLOWEST) {
            thresholdNanos = kept.getLast().nanos;
        }
    }

    List<RecentCalls.Call> read(long nowNanos) {
        return kept.stream()
                .map(call -> new RecentCalls.Call(
                        call.method,
                        call.object.key(),
                        call.thread,
                        call.time,
                        TimeUnit.NANOSECONDS.toMillis(nowNanos - call.endNanos)))
                .toList();
    }
}
