package dev.weft.membership.protocol;

import dev.weft.membership.Restoration;
import dev.weft.membership.View;
import dev.weft.membership.protocol.ViewDelta.Condemned;
import dev.weft.membership.protocol.ViewDelta.StuckOn;
import dev.weft.model.ThreadId;
import dev.weft.placement.Layout;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The view that controllers publish and members hold. Both make it by applying the same deltas, and a whole view is
 * sent as the delta from {@link #EMPTY}. Successive views share every part that did not change.
 */
public final class ClusterView implements View, Writable {
    public static final ClusterView EMPTY = new ClusterView();

    private static final int DEPARTURES_KEPT = 256;

    private final long epoch;
    private final long fenceEpoch;
    private final long nodeFence;
    private final long stableEpoch;
    private final Roster roster;
    private final List<Departure> departures;
    private final List<Condemned> condemned;
    private final Map<ThreadId, String> condemnedReasons;
    private final List<StuckOn> stuckOn;
    private final List<Stuck> stuck;
    private final LongSet listedShards;
    private final Layout shards;
    private final Restoration restoration;

    private ClusterView() {
        epoch = 0;
        fenceEpoch = 0;
        nodeFence = 0;
        stableEpoch = 0;
        roster = new Roster(new long[0], new Peer[0]);
        departures = List.of();
        condemned = List.of();
        condemnedReasons = Map.of();
        stuckOn = List.of();
        stuck = List.of();
        listedShards = LongSet.of();
        shards = Layout.EMPTY;
        restoration = Restoration.NEVER;
    }

    private ClusterView(ClusterView base, ViewDelta delta) {
        epoch = delta.to();
        fenceEpoch = delta.fenceEpoch();
        nodeFence = delta.nodeFence();
        stableEpoch = delta.stableEpoch();
        roster = base.roster.apply(delta);
        departures = delta.evicted().isEmpty()
                ? base.departures
                : Stream.concat(base.departures.stream(), delta.evicted().stream())
                        .skip(Math.max(
                                0, base.departures.size() + delta.evicted().size() - DEPARTURES_KEPT))
                        .toList();
        condemned = Stream.concat(base.condemned.stream(), delta.condemned().stream())
                .filter(thread -> thread.epoch() > delta.stableEpoch())
                .toList();
        Map<ThreadId, String> reasons = new LinkedHashMap<>();
        condemned.forEach(thread -> reasons.put(thread.thread(), thread.reason()));
        // Every call looks in it, and the empty one hashes nothing.
        condemnedReasons = reasons.isEmpty() ? Collections.emptyMap() : Collections.unmodifiableMap(reasons);
        stuckOn = stuckAfter(base, delta);
        if (stuckOn == base.stuckOn) {
            stuck = base.stuck;
            listedShards = base.listedShards;
        } else {
            List<Stuck> reported =
                    stuckOn.stream().flatMap(on -> on.threads().stream()).toList();
            List<Stuck> threads =
                    reported.stream().filter(entry -> !entry.isShards()).toList();
            stuck = threads.equals(base.stuck) ? base.stuck : threads;
            listedShards = new LongOpenHashSet(0);
            reported.stream().filter(Stuck::isShards).forEach(entry -> listedShards.addAll(entry.monitors()));
        }
        shards = base.shards.updated(new In(delta.shards()));
        restoration = delta.restoration();
    }

    /** An evicted member may hold its lease, and run its stuck threads, until the eviction is stable. */
    private List<StuckOn> stuckAfter(ClusterView base, ViewDelta delta) {
        if (delta.stuck().isEmpty() && base.stuckOn.stream().noneMatch(on -> isFenced(on.member()))) {
            return base.stuckOn;
        }
        Map<Long, StuckOn> byMember = new TreeMap<>();
        Stream.concat(base.stuckOn.stream(), delta.stuck().stream()).forEach(on -> byMember.put(on.member(), on));
        return byMember.values().stream()
                .filter(on -> !on.threads().isEmpty() && !isFenced(on.member()))
                .toList();
    }

    public static ClusterView read(In in) {
        return EMPTY.apply(ViewDelta.read(in));
    }

    @Override
    public void write(Out out) {
        byte[] layout = Encodings.bytes(to -> shards.writeSince(0, to));
        new ViewDelta(
                        0,
                        epoch,
                        fenceEpoch,
                        nodeFence,
                        stableEpoch,
                        List.of(roster.peers),
                        List.of(),
                        departures,
                        condemned,
                        stuckOn,
                        layout,
                        restoration)
                .write(out);
    }

    public ClusterView apply(ViewDelta delta) {
        if (delta.from() != epoch) {
            throw new IllegalArgumentException("a delta from epoch " + delta.from() + " does not fit epoch " + epoch);
        }
        return new ClusterView(this, delta);
    }

    @Override
    public long epoch() {
        return epoch;
    }

    @Override
    public long fenceEpoch() {
        return fenceEpoch;
    }

    @Override
    public long nodeFence() {
        return nodeFence;
    }

    @Override
    public long stableEpoch() {
        return stableEpoch;
    }

    /** In rising order of incarnation. It is the same object from view to view while no member comes or goes. */
    @Override
    public Collection<Member> members() {
        return roster.members;
    }

    @Override
    public @Nullable Peer member(long incarnation) {
        return roster.find(incarnation);
    }

    /** A new era evicts members that it has no record of, so one without a departure may belong to the newest fence. */
    @Override
    public boolean isFenced(long incarnation) {
        return member(incarnation) == null
                && stableEpoch >= departure(incarnation).map(Departure::epoch).orElse(fenceEpoch);
    }

    @Override
    public String describeGone(long incarnation) {
        return departure(incarnation)
                .map(Departure::toString)
                .orElseGet(() -> "member " + incarnation + " is no longer in the cluster");
    }

    @Override
    public long successorOf(long incarnation) {
        return departure(incarnation).stream()
                .flatMap(gone -> Arrays.stream(roster.peers)
                        .filter(peer -> peer.incarnation() >= gone.epoch()
                                && Profile.title(peer.isNode(), peer.name()).equals(gone.title())))
                .mapToLong(Peer::incarnation)
                .min()
                .orElse(0);
    }

    private Optional<Departure> departure(long incarnation) {
        return departures.stream()
                .filter(departure -> departure.incarnation() == incarnation)
                .findFirst();
    }

    /** The most recent evictions, oldest first. */
    public List<Departure> departures() {
        return departures;
    }

    /** Whether {@link #departures} still has every eviction after that epoch. */
    public boolean remembersEvictionsAfter(long since) {
        return departures.size() < DEPARTURES_KEPT || departures.getFirst().epoch() <= since;
    }

    /** The newest epoch up to that one which is known to have evicted a member, or 0. */
    public long lastEvictionUpTo(long limit) {
        return departures.stream()
                .mapToLong(Departure::epoch)
                .filter(evictedAt -> evictedAt <= limit)
                .max()
                .orElse(0);
    }

    @Override
    public Map<ThreadId, String> condemned() {
        return condemnedReasons;
    }

    @Override
    public List<Stuck> stuck() {
        return stuck;
    }

    @Override
    public boolean hasUnclaimedLoans(int shard) {
        return !listedShards.isEmpty() && listedShards.contains(shard);
    }

    @Override
    public boolean hasUnknownLocks(int shard) {
        return !listedShards.isEmpty() && listedShards.contains(~shard);
    }

    @Override
    public List<Stuck> stuckOn(long member) {
        for (StuckOn on : stuckOn) {
            if (on.member() == member) {
                return on.threads();
            }
        }
        return List.of();
    }

    @Override
    public Restoration restoration() {
        return restoration;
    }

    @Override
    public Layout shards() {
        return shards;
    }

    /** Sorted by incarnation. The numbers are apart from the peers so that a search touches little memory. */
    private record Roster(long[] incarnations, Peer[] peers, List<Member> members) {
        Roster(long[] incarnations, Peer[] peers) {
            this(incarnations, peers, Collections.unmodifiableList(Arrays.asList(peers)));
        }

        @Nullable
        Peer find(long incarnation) {
            int at = Arrays.binarySearch(incarnations, incarnation);
            return at < 0 ? null : peers[at];
        }

        Roster apply(ViewDelta delta) {
            LongSet gone = new LongOpenHashSet(delta.left());
            delta.evicted().forEach(departure -> gone.add(departure.incarnation()));
            if (gone.isEmpty() && delta.joined().isEmpty()) {
                return this;
            }
            long[] numbers =
                    Arrays.copyOf(incarnations, peers.length + delta.joined().size());
            Peer[] all = Arrays.copyOf(peers, numbers.length);
            int size = peers.length;
            for (Peer peer : delta.joined()) {
                numbers[size] = peer.incarnation();
                all[size++] = peer;
            }
            size = 0;
            for (int i = 0; i < numbers.length; i++) {
                if (!gone.contains(numbers[i])) {
                    numbers[size] = numbers[i];
                    all[size++] = all[i];
                }
            }
            return new Roster(Arrays.copyOf(numbers, size), Arrays.copyOf(all, size));
        }
    }
}
