package dev.weft.thread.change;

import java.util.Map;

/**
 * Some fields as they were before a watched call could get at them. If one is different later and the holder has reported
 * nothing in it since, the call may have changed it, whatever the call has reported.
 *
 * @param checksums by the fields' bit numbers
 * @param holders the holder's log then
 * @param since that log's {@link ChangeLog#tick time}
 */
public record Baseline(long fields, Map<Integer, Long> checksums, ChangeLog holders, int since) {
    /** The fields whose checksums are now others. */
    public long moved(Map<Integer, Long> now) {
        long moved = 0;
        for (var then : checksums.entrySet()) {
            moved |= then.getValue().equals(now.getOrDefault(then.getKey(), then.getValue())) ? 0 : 1L << then.getKey();
        }
        return moved;
    }
}
