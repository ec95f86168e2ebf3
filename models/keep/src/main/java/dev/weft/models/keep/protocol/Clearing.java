package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.Entry;
import dev.weft.models.keep.data.Horizon;
import dev.weft.models.keep.data.Pair;
import dev.weft.models.keep.data.Report;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The controllers' part of the protocol: the horizon (rule 5), clearing (rule 7), and naming losses (rule 11). */
public final class Clearing {
    private final World world;
    private final Map<Integer, Report> reports = new TreeMap<>();

    /** Older reports, which may yet reach a new leader. */
    private final Map<Integer, Report> delayed = new TreeMap<>();

    private final long[] claims;
    private Horizon horizon = new Horizon(0, 0, Set.of());
    private int count;

    Clearing(World world) {
        this.world = world;
        claims = new long[world.shards];
    }

    Horizon horizon() {
        return horizon;
    }

    /** The second half of a round, as grants bring it. */
    int count() {
        return count;
    }

    void reported(int node, Report report) {
        reports.put(node, report);
        if (world.chance(.2)) {
            delayed.put(node, report);
        }
    }

    void claimed(int shard, long round) {
        claims[shard] = Math.max(claims[shard], round);
    }

    void forget(int node) {
        reports.remove(node);
        delayed.remove(node);
    }

    /** Claims and reports are only in memory. */
    public void changeLeader() {
        Arrays.fill(claims, 0);
        reports.clear();
        reports.putAll(delayed);
    }

    boolean hasReported(int node, int epoch) {
        Report report = reports.get(node);
        return report != null && report.epoch() >= epoch;
    }

    boolean allHaveReported(int epoch) {
        return IntStream.range(0, world.nodes).allMatch(node -> !world.view().isLive(node) || hasReported(node, epoch));
    }

    public void step() {
        world.allShards().forEach(this::review);
        // Any round will do, if the shards behind it are named.
        long round = claims[world.random.nextInt(world.shards)];
        horizon = new Horizon(
                world.view().epoch(),
                round,
                world.allShards()
                        .filter(shard -> claims[shard] < round)
                        .filter(shard -> !(world.has(Flaw.HORIZON_WITHOUT_EXCEPTIONS)
                                && world.view().entry(shard).closed))
                        .boxed()
                        .collect(Collectors.toSet()));
        count++;
    }

    private void review(int shard) {
        Entry now = world.view().entry(shard);
        if (now.closed && mayClear(shard, now)) {
            if (!world.has(Flaw.NAMES_ONLY_THE_LOST_LOG)
                    && world.view().entries().stream().anyMatch(log -> log.lostAt > Pair.first(claims[shard]))) {
                world.judge.named.set(shard);
            }
            world.controllers.edit(shard, entry -> {
                entry.closed = false;
                entry.unclaimed = isUnclaimed(shard);
            });
        } else if (now.unclaimed && allHaveReported(world.view().fence()) && !isUnclaimed(shard)) {
            world.controllers.edit(shard, entry -> entry.unclaimed = false);
        } else if (now.lostAt != 0 && Arrays.stream(claims).allMatch(claim -> Pair.first(claim) >= now.lostAt)) {
            world.controllers.edit(shard, entry -> entry.lostAt = 0);
        }
    }

    private boolean mayClear(int shard, Entry entry) {
        int skippedUpTo = Pair.first(claims[shard]) + (world.has(Flaw.SKIPS_ONE_EPOCH_MORE) ? 1 : 0);
        return isRead(shard)
                && allHaveReported(
                        world.has(Flaw.TRUSTS_STALE_REPORTS)
                                ? entry.fence
                                : world.view().fence())
                && reports.values().stream().noneMatch(report -> report.owed().contains(shard))
                && (world.has(Flaw.SKIPS_UNREAD_LOGS)
                        || world.allShards()
                                .allMatch(log -> world.view().entry(log).fence <= skippedUpTo || isRead(log)));
    }

    /** Only a report counts, since it also says what the reading has made its node owe. */
    private boolean isRead(int log) {
        Entry entry = world.view().entry(log);
        return (world.has(Flaw.SETTLED_COUNTS_AS_READ) && entry.isSettled())
                || reports.values().stream().anyMatch(report -> report.read().getOrDefault(log, -1) == entry.fence);
    }

    private boolean isUnclaimed(int shard) {
        return reports.values().stream().anyMatch(report -> report.unclaimed().contains(shard));
    }
}
