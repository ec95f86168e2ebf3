package dev.weft.membership;

import dev.weft.model.Horizon;
import dev.weft.model.Round;
import dev.weft.placement.Trips;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** This process's place in the cluster. Every method and callback runs under the loop lock. */
public interface Membership {
    /** This member's incarnation, or 0 while it has none. Incarnations are positive and never reused. */
    long self();

    /** The newest view applied. Before the first join it is empty. */
    View view();

    /** Whether the lease runs now, by the clock. Without it a member runs no application code and answers nothing. */
    boolean leased();

    /** As {@link #leased}, for a caller that has just read the loop's clock. */
    default boolean leasedAt(long nanos) {
        return leased();
    }

    /** How long before that time the lease should have been renewed. Negative while renewals are on time. */
    default long renewalOverdueNanos(long nanos) {
        return 0;
    }

    /**
     * Whether a member that is lost now can be expected to leave the view in time. It cannot while this member has no lease,
     * or while a majority of the controllers say that an eviction is overdue.
     */
    boolean evictsInTime();

    /**
     * How long before that time the hosts of a majority of the controllers last took this member's packets. It stays short while the controllers
     * are only slow, paused or restarting. It needs no lock.
     */
    default long cutOffNanos(long nanos) {
        return renewalOverdueNanos(nanos) + Timing.RENEW;
    }

    /** Listeners are called in the order they were added. */
    void listen(Listener listener);

    /** A peer has seen this epoch: fetch it now. */
    void catchUp(long epoch);

    /** The peer has been unreachable for 2 s. Repeated while that lasts. */
    void complain(long peer);

    /** The connection to the peer broke. If its process is provably gone, it is evicted without waiting a lease. */
    void suspect(long peer);

    /**
     * Says that every thread that died up to this epoch has stopped here, but for the stuck ones. Retried until heard.
     * A later report replaces the stuck list, also for the same epoch.
     */
    void report(long epoch, List<View.Stuck> stuck);

    /** Says that this node has declared dead every thread that the fences up to this epoch kill. Retried until heard. */
    void notice(long epoch);

    /** Every node has {@linkplain #notice noticed} this epoch. Unlike the barrier, that waits for no thread, lease or log. */
    long noticedEpoch();

    /** Whether every node is known to have noticed that this process's earlier incarnation is gone. */
    default boolean isExpulsionNoticed(long incarnation) {
        return false;
    }

    /** A time of the loop's clock, as a <em>cluster time</em> that other members can read. It errs early. */
    long toClusterTime(long nanos);

    /** As {@link #toClusterTime}, but this errs late. */
    default long toLatestClusterTime(long nanos) {
        return 0;
    }

    /** How long after {@code nowNanos} the cluster time comes, at the least. Not positive if this member cannot tell. */
    long nanosUntil(long clusterTime, long nowNanos);

    /** How long before {@code nowNanos} the cluster time came, at the least. Not positive if this member cannot tell. */
    default long nanosSince(long clusterTime, long nowNanos) {
        return 0;
    }

    /** The {@linkplain Levels level} to write messages and stored formats in. Members hear of a rise at different times, within a lease. */
    default int level() {
        return Levels.OWN.newest();
    }

    /** The time of day that most controllers agree on, given this process's own. So no one clock's jump moves it. It needs no lock. */
    default long agreedMillis(long ownMillis) {
        return ownMillis;
    }

    /** Gives the shard map a node's report. Each is applied once and in order, unless the incarnation ends first. */
    void place(byte[] report);

    /** The present {@link Round}. It never falls, and its epoch is the view's. */
    default long round() {
        return Round.of(view().epoch(), 0);
    }

    /** The newest horizon. It rests on no claim from an epoch after the view's. */
    default Horizon horizon() {
        return Horizon.NONE;
    }

    /**
     * The supplier is asked at each renewal. It gives pairs of a shard that is open here and its claim: the round below
     * which all the shard's records are saved in its own log.
     */
    default void claimFrom(Supplier<long[]> shardsAndRounds) {}

    /**
     * Says, as of one moment, what the controllers need in order to clear closed shards. A node calls this at each
     * {@link View#nodeFence}, on joining, and whenever a list changes. It is sent at once, and repeated while it may matter.
     *
     * @param nodeFence the newest one at which this node has looked for the records of closed shards
     * @param owed the closed shards whose logs have not yet saved the records of them that this node remembers
     * @param read pairs of a shard whose log this node leads and has read, and the generation in which it did so
     */
    default void rescued(long nodeFence, IntList owed, IntList read) {}

    /** The supplier is asked at a renewal if work waits here. See {@link dev.weft.placement.Lag#hotShard}. */
    default void hotShardFrom(IntSupplier shard) {}

    /** The supplier is asked at each renewal. See {@link dev.weft.placement.Lag#disk}. */
    default void commitsFrom(Supplier<Trips> sums) {}

    default Delays delays() {
        return Delays.NONE;
    }

    /** Hears of changes. */
    interface Listener {
        /** This member has a new incarnation, and its first view. */
        default void joined() {}

        /** A newer view has been applied. Epochs may be skipped. */
        default void viewChanged(View before, View now) {}

        /** {@link #noticedEpoch} has risen. */
        default void noticed() {}

        /** {@link #horizon} has changed. */
        default void horizonMoved() {}

        /** The lease had run out, for however long, and runs again under the same incarnation. */
        default void leaseRegained() {}

        /** The incarnation is over: the controllers have said that it was evicted. A lease that lapses is no reason. The member rejoins by itself. */
        default void expelled(String reason) {}

        /** The cluster will not have this process, which has stopped asking. The reason names the fix. */
        default void refused(String reason) {}
    }
}
