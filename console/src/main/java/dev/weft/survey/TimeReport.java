package dev.weft.survey;

import dev.weft.inspect.CallTime;
import java.util.Arrays;

/** Where the time goes: by method and object, or by node. */
public sealed interface TimeReport permits SlowCalls, NodeTimes {
    Coverage coverage();

    /** An IllegalArgumentException is written for the user. */
    static TimeReport of(Surveyor surveyor, String by, int minutes, int limit) throws InterruptedException {
        if (by.equals(NodeTimes.BY)) {
            return NodeTimes.of(surveyor.begin(), minutes, limit);
        }
        CallTime.Rank rank = Arrays.stream(CallTime.Rank.values())
                .filter(each -> each.toString().equals(by))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "calls are ranked by own, lock, wait, total or node, not by \"" + by + "\""));
        return SlowCalls.of(surveyor.begin(), rank, minutes, limit);
    }
}
