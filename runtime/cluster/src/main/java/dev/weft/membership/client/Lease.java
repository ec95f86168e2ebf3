package dev.weft.membership.client;

import dev.weft.membership.Timing;
import dev.weft.membership.protocol.FromController.Grant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One incarnation's lease, added up from the controllers' grants. Times are nanoseconds since the client was made.
 *
 * <p>A grant counts only once the view has reached its fence. So a member that holds a lease has applied every eviction
 * that a majority of controllers had applied one lease ago.
 *
 * <p>Grants add up only if they name the same voters. A controller that has been replaced may run on without knowing it. But
 * a majority of the old voters had to store the change, so too few are left that agree with it.
 */
final class Lease {
    static final long NEVER = Long.MIN_VALUE / 2;

    /** For each controller, its newest grant that counts. */
    private final Share[] granted;

    /** For each controller, its newest grant, whether or not it counts yet. */
    private final Share[] answered;

    /** Grants whose fences are ahead of the view. */
    private final List<Early> early = new ArrayList<>();

    Lease(int controllers) {
        granted = new Share[controllers];
        Arrays.fill(granted, Share.NONE);
        answered = granted.clone();
    }

    void add(int controller, Grant grant, long now) {
        answered[controller] = new Share(grant.sentAt(), grant.voters());
        early.removeIf(old -> old.share.sentAt + Timing.LEASE < now);
        early.add(new Early(controller, grant.fence(), answered[controller]));
    }

    /** When the lease would have started if the view had every fence. */
    long answeredAt() {
        return newestOfMajority(answered).sentAt;
    }

    /** When the lease started: the latest time such that a majority granted a request sent then or later. */
    long start(long viewEpoch) {
        for (Early grant : early) {
            if (grant.fence <= viewEpoch && grant.share.sentAt >= granted[grant.controller].sentAt) {
                granted[grant.controller] = grant.share;
            }
        }
        early.removeIf(grant -> grant.fence <= viewEpoch);
        return newestOfMajority(granted).sentAt;
    }

    /** Whether a majority have named other voters than that grant does, in the same round of requests or a later one. */
    boolean isOutvoted(Grant grant) {
        Share agreed = newestOfMajority(granted);
        return agreed.voters != grant.voters() && agreed.sentAt > grant.sentAt() - Timing.RETRY;
    }

    private static Share newestOfMajority(Share[] shares) {
        Share newest = Share.NONE;
        for (Share share : shares) {
            if (share.sentAt > newest.sentAt
                    && Arrays.stream(shares).filter(share::isBackedBy).count() > shares.length / 2) {
                newest = share;
            }
        }
        return newest;
    }

    private record Share(long sentAt, long voters) {
        static final Share NONE = new Share(NEVER, 0);

        boolean isBackedBy(Share other) {
            return other.voters == voters && other.sentAt >= sentAt;
        }
    }

    private record Early(int controller, long fence, Share share) {}
}
