package dev.weft.latency;

import dev.weft.inspect.CallTime;
import dev.weft.inspect.MethodName;
import dev.weft.inspect.MethodTotals;
import dev.weft.inspect.RecentCalls;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Records every call that ends on a member, in bounded space. A call allocates only if it is its method's first in a
 * minute, or among the slowest so far. Not thread-safe.
 */
public final class CallTimes {
    /** Methods past this many are summed under {@link #OTHERS}. Their slowest calls keep their names. */
    static final int MAX_METHODS = 500;

    static final MethodName OTHERS = new MethodName("(other)", "(other)");

    private static final long MINUTE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final class Method {
        final MethodTotals totals;

        /** The minute that {@link #sums} is of. */
        @Nullable
        Minute minute;

        @Nullable
        MethodSums sums;

        Method(MethodName name) {
            totals = new MethodTotals(name);
        }
    }

    private static final class Minute {
        final long endNanos;
        final List<MethodSums> methods = new ArrayList<>();
        final SlowestCalls[] slowest = new SlowestCalls[EndedCall.RANKS];

        Minute(long endNanos) {
            this.endNanos = endNanos;
            Arrays.setAll(slowest, _ -> new SlowestCalls());
        }
    }

    private final Map<MethodName, Method> byName = new LinkedHashMap<>();

    /** The application has one name object for each of its methods, so a call need not hash any text. */
    private final IdentityHashMap<MethodName, Method> byIdentity = new IdentityHashMap<>();

    /** The newest comes last. */
    private final ArrayDeque<Minute> minutes = new ArrayDeque<>();

    private final EndedCall call = new EndedCall();

    /** The last three times are the parts of {@link CallTime}. What they leave is the call's own. */
    public void add(
            MethodName name,
            Ref object,
            ThreadId thread,
            long startNanos,
            long endNanos,
            long onwardNanos,
            long lockNanos,
            long waitNanos) {
        call.set(startNanos, endNanos, onwardNanos, lockNanos, waitNanos);
        Method method = method(name);
        method.totals.total().add(call.total());
        method.totals.own().add(call.own);
        method.totals.lock().add(call.lock);
        method.totals.onward().add(call.onward);
        method.totals.waiting().add(call.waiting);

        Minute minute = minuteAt(endNanos);
        MethodSums sums = method.sums;
        if (sums == null || method.minute != minute) {
            sums = new MethodSums(method.totals.method(), object);
            method.sums = sums;
            method.minute = minute;
            minute.methods.add(sums);
        }
        sums.add(object, call);
        for (int rank = 0; rank < EndedCall.RANKS; rank++) {
            minute.slowest[rank].offer(call.ranked[rank], name, object, thread, call);
        }
    }

    private Method method(MethodName name) {
        Method method = byIdentity.get(name);
        if (method == null) {
            boolean fits = byName.size() < MAX_METHODS || byName.containsKey(name);
            method = byName.computeIfAbsent(fits ? name : OTHERS, Method::new);
            byIdentity.put(name, method);
        }
        return method;
    }

    private Minute minuteAt(long nanos) {
        Minute minute = minutes.peekLast();
        if (minute == null || nanos - minute.endNanos >= 0) {
            minute = new Minute(nanos + MINUTE_NANOS);
            minutes.addLast(minute);
            if (minutes.size() > RecentCalls.MINUTES + 1) {
                minutes.removeFirst();
            }
        }
        return minute;
    }

    /** Shares the live histograms, so they must be written out before the next call is added. */
    public List<MethodTotals> totals() {
        return byName.values().stream().map(method -> method.totals).toList();
    }

    /** Each minute that reaches into the last so many. */
    public List<RecentCalls> recent(int lastMinutes, CallTime.Rank by, long nowNanos) {
        return minutes.stream()
                .filter(minute -> nowNanos - minute.endNanos < lastMinutes * MINUTE_NANOS)
                .map(minute -> new RecentCalls(
                        minute.methods.stream().map(sums -> sums.read(by)).toList(),
                        minute.slowest[by.ordinal()].read(nowNanos)))
                .toList();
    }
}
