package dev.weft.sim.check;

import dev.weft.membership.Membership;
import dev.weft.model.Stamp;
import dev.weft.replication.Shards;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.cluster.WatchedShards;
import dev.weft.sim.world.Timeline;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * P9 and P10, from inside: whoever serves a shard has all that any earlier primary called saved, nobody else serves it
 * with a lease, and no incarnation is given out twice, whatever the controllers' disks have lost.
 */
public final class CaughtUpBeforeServing {
    private final Timeline timeline;
    private final Set<Long> incarnations = new HashSet<>();
    private final Map<Integer, Stack> servers = new HashMap<>();

    /** For each shard, by term. */
    private final Map<Integer, Map<Integer, Long>> saved = new HashMap<>();

    /** For each shard, the last term that has saved while it served. A later one may save guests while this one's lease runs. */
    private final Map<Integer, Integer> servedTerms = new HashMap<>();

    private CaughtUpBeforeServing(Timeline timeline) {
        this.timeline = timeline;
    }

    public static void watch(Cluster cluster) {
        cluster.onBoot(new CaughtUpBeforeServing(cluster.timeline)::watchProcess);
    }

    private void watchProcess(Stack stack) {
        stack.membership.listen(new Membership.Listener() {
            @Override
            public void joined() {
                if (!incarnations.add(stack.membership.self())) {
                    timeline.fail(
                            "P10", "incarnation " + stack.membership.self() + " was given out again, to " + stack);
                }
            }
        });
        WatchedShards shards = stack.shards;
        if (shards != null) {
            shards.watch(new WatchedShards.Watcher() {
                @Override
                public void serving(int shard) {
                    judge(stack, shards, shard);
                }

                @Override
                public void saved(int shard) {
                    noteSaved(shards, shard);
                }
            });
        }
    }

    private void judge(Stack stack, Shards shards, int shard) {
        if (!stack.membership.leased()) {
            return;
        }
        Stack other = servers.put(shard, stack);
        if (other != null
                && other != stack
                && other.process.isAlive()
                && other.membership.leased()
                && Objects.requireNonNull(other.shards).serves(shard)) {
            timeline.fail("P1", stack + " and " + other + " both serve shard " + shard);
        }
        saved.getOrDefault(shard, Map.of()).forEach((term, stamp) -> {
            long last = term == shards.term(shard) ? shards.saved(shard) : shards.cut(shard, term);
            if (term > shards.term(shard) ? term <= servedTerms.getOrDefault(shard, 0) : last < stamp) {
                timeline.fail(
                        "P10",
                        stack + " serves shard " + shard + " without saved record " + term + ":" + Stamp.index(stamp));
            }
        });
    }

    private void noteSaved(Shards shards, int shard) {
        if (shards.isRead(shard)) {
            int term = shards.term(shard);
            if (shards.serves(shard)) {
                servedTerms.merge(shard, term, Math::max);
            }
            saved.computeIfAbsent(shard, _ -> new TreeMap<>()).merge(term, shards.saved(shard), Math::max);
        }
    }
}
