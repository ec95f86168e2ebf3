package dev.weft.latency;

import dev.weft.inspect.CallTime;
import dev.weft.inspect.Histogram;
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
        final MethodName name;

        /** The histograms of {@link MethodTotals}, in its order. One array costs a call less than five objects. */
        final long[] totals = new long[5 * Histogram.WORDS];

        /** The minute that {@link #sums} is of. */
        @Nullable
        Minute minute;

        @Nullable
        MethodSums sums;

        Method(MethodName name) {
            this.name = name;
        }

        void add(EndedCall call) {
            long[] words = totals;
            Histogram.add(words, 0, call.total);
            Histogram.add(words, Histogram.WORDS, call.own);
            Histogram.add(words, 2 * Histogram.WORDS, call.lock);
            Histogram.add(words, 3 * Histogram.WORDS, call.onward);
            Histogram.add(words, 4 * Histogram.WORDS, call.waiting);
        }

        MethodTotals read() {
            return new MethodTotals(name, part(0), part(1), part(2), part(3), part(4));
        }

        private Histogram part(int index) {
            return Histogram.of(totals, index * Histogram.WORDS);
        }
    }

    private static final class Minute {
        final long endNanos;
        final List<MethodSums> methods = new ArrayList<>();
        final SlowestCalls[] slowest = new SlowestCalls[EndedCall.RANKS];

        /** By rank: what a call must exceed to be among those. */
        final long[] thresholds = new long[EndedCall.RANKS];

        Minute(long endNanos) {
            this.endNanos = endNanos;
            Arrays.setAll(slowest, _ -> new SlowestCalls());
        }
    }

    private final Map<MethodName, Method> byName = new LinkedHashMap<>();

    /** The application has one name object for each of its methods, so a call need not hash any text. */
    private final IdentityHashMap<MethodName, Method> byIdentity = new IdentityHashMap<>();

    // Calls in a row are often of one method.
    private @Nullable MethodName lastName;
    private @Nullable Method lastMethod;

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
        EndedCall ended = call;
        ended.set(startNanos, endNanos, onwardNanos, lockNanos, waitNanos);
        Method method = method(name);
        method.add(ended);
        Minute minute = method.minute;
        MethodSums sums = method.sums;
        if (minute == null || sums == null || endNanos - minute.endNanos >= 0) {
            minute = minuteAt(endNanos);
            sums = new MethodSums(method.name, object);
            method.sums = sums;
            method.minute = minute;
            minute.methods.add(sums);
        }
        sums.add(object, ended);
        long[] ranked = ended.ranked;
        long[] thresholds = minute.thresholds;
        for (int rank = 0; rank < EndedCall.RANKS; rank++) {
            if (ranked[rank] > thresholds[rank]) {
                thresholds[rank] = minute.slowest[rank].offer(ranked[rank], name, object, thread, ended);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // only a short cut
    private Method method(MethodName name) {
        if (lastMethod == null || lastName != name) {
            lastMethod = find(name);
            lastName = name;
        }
        return lastMethod;
    }

    private Method find(MethodName name) {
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

    public List<MethodTotals> totals() {
        return byName.values().stream().map(Method::read).toList();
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
