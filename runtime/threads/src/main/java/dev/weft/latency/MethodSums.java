package dev.weft.latency;

import dev.weft.inspect.CallTime;
import dev.weft.inspect.MethodName;
import dev.weft.inspect.RecentCalls;
import dev.weft.model.Ref;
import java.util.Arrays;

/** The calls of one method in one minute. */
final class MethodSums {
    private final MethodName name;
    private final long[] longest = new long[EndedCall.RANKS];
    private final Ref[] longestIn = new Ref[EndedCall.RANKS];
    private final BusiestKeys keys = new BusiestKeys();
    private long calls;
    private long own;
    private long onward;
    private long lock;
    private long waiting;

    MethodSums(MethodName name, Ref first) {
        this.name = name;
        Arrays.fill(longestIn, first);
    }

    void add(Ref object, EndedCall call) {
        keys.add(object, call);
        calls++;
        own += call.own;
        onward += call.onward;
        lock += call.lock;
        waiting += call.waiting;
        long[] ranked = call.ranked;
        long[] soFar = longest;
        for (int rank = 0; rank < EndedCall.RANKS; rank++) {
            if (ranked[rank] > soFar[rank]) {
                soFar[rank] = ranked[rank];
                longestIn[rank] = object;
            }
        }
    }

    RecentCalls.Method read(CallTime.Rank by) {
        CallTime sum = new CallTime(own, onward, lock, waiting);
        return new RecentCalls.Method(
                name, calls, sum, longest[by.ordinal()], longestIn[by.ordinal()].key(), keys.read());
    }
}
