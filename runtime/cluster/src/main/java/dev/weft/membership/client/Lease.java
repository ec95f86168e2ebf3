package dev.weft.membership.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One incarnation's lease, added up from the controllers' grants. Times are nanoseconds since the client was made.
 *
 * <p>A grant counts only once the view has reached its epoch. So a member that holds a lease has applied every eviction
 * that a majority of controllers had applied one lease ago.
 */
final class Lease {
    static final long NEVER = Long.MIN_VALUE / 2;

    /** For each controller, when the newest request that counts was sent. */
    private final long[] granted;

    /** Grants whose epochs are ahead of the view. */
    private final List<Early> early = new ArrayList<>();

    Lease(int controllers) {
        granted = new long[controllers];
        Arrays.fill(granted, NEVER);
    }

    void add(int controller, long sentAt, long epoch) {
        early.add(new Early(controller, sentAt, epoch));
    }

    /** When the lease started: the latest time such that a majority granted a request sent then or later. */
    long start(long viewEpoch) {
        for (Early grant : early) {
            if (grant.epoch <= viewEpoch) {
                granted[grant.controller] = Math.max(granted[grant.controller], grant.sentAt);
            }
        }
        early.removeIf(grant -> grant.epoch <= viewEpoch);
        long[] sorted = granted.clone();
        Arrays.sort(sorted);
        return sorted[(sorted.length - 1) / 2];
    }

    private record Early(int controller, long sentAt, long epoch) {}
}
