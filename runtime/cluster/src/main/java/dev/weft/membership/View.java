package dev.weft.membership;

import dev.weft.model.Address;
import dev.weft.model.ThreadId;
import dev.weft.placement.ShardMap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the controllers have agreed, as of one epoch. Immutable. */
public interface View {
    /** Rises with every change. */
    long epoch();

    /** The newest epoch that evicted a member, condemned a thread or raised a shard's generation. All must report it. */
    long fenceEpoch();

    /** The newest {@link #fenceEpoch} that evicted a node or raised a shard's generation. */
    default long nodeFence() {
        return fenceEpoch();
    }

    /** Members evicted up to this epoch have no lease, and the threads that needed them have stopped or are {@link #stuck}. */
    long stableEpoch();

    Collection<Member> members();

    /** Null if that incarnation is evicted, has left, or joined after this view. */
    @Nullable
    Member member(long incarnation);

    /** Whether that incarnation is gone and its threads are fenced. Until then it may still run on its last lease. */
    default boolean isFenced(long incarnation) {
        return member(incarnation) == null && stableEpoch() >= fenceEpoch();
    }

    /** Words for an error message: a recently evicted incarnation's name and why it went. */
    String describeGone(long incarnation);

    /** The first member to have joined under a recently evicted incarnation's name since, or 0. It may be another process. */
    default long successorOf(long incarnation) {
        return 0;
    }

    /** Threads that an operator or their origin declared dead after {@link #stableEpoch}, with the reasons. */
    Map<ThreadId, String> condemned();

    /** Dead threads that a live member could not stop. Their monitors stay locked while they are listed. It is the same list until it changes. */
    List<Stuck> stuck();

    /** All that the member last reported. */
    default List<Stuck> stuckOn(long member) {
        return List.of();
    }

    /** Whether some node has objects of the shard that its primary may not know of, and must not open. */
    default boolean hasUnclaimedLoans(int shard) {
        return false;
    }

    /** Whether a stuck thread may hold any lock of the shard, so that none must be given out. */
    default boolean hasUnknownLocks(int shard) {
        return false;
    }

    default Restoration restoration() {
        return Restoration.NEVER;
    }

    ShardMap shards();

    /** One incarnation of a node or a client. Clients listen too, for interrupts, joins and the fate of threads. */
    interface Member {
        long incarnation();

        String name();

        String machine();

        boolean isNode();

        Address address();
    }

    /** A dead thread that has not stopped, with the hash of each monitor that it holds anywhere. */
    record Stuck(ThreadId thread, List<Long> monitors) {
        /** Among the monitors: it may also hold any that was on an evicted node. No monitor has this hash. */
        public static final long UNKNOWN = 0;

        /** Among the monitors: they come from the thread's head, so it holds no others. No monitor has this hash. */
        public static final long COMPLETE = 2;

        /** Among the monitors: the member that lists it runs none of its code before it is its turn. No monitor has this hash. */
        public static final long YIELDS = 4;

        public boolean hasUnknownMonitors() {
            return monitors.contains(UNKNOWN);
        }

        /**
         * The shards for {@link #hasUnclaimedLoans}, and the complements of those for {@link #hasUnknownLocks}. Like a
         * stuck thread's monitors, they must be known when a barrier ends, and outlast an evicted member's lease. So they
         * are reported the same way, under a number that no thread has.
         */
        public static Stuck shards(long member, Collection<Long> unclaimed, Collection<Long> locked) {
            return new Stuck(
                    new ThreadId(member, 0),
                    Stream.concat(unclaimed.stream(), locked.stream().map(shard -> ~shard))
                            .toList());
        }

        public boolean isShards() {
            return thread.number() == 0;
        }
    }
}
