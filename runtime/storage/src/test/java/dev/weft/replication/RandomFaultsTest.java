package dev.weft.replication;

import static dev.weft.replication.Timeline.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.weft.store.disk.MemoryDisk;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Overlapping faults from a seed. Run more with {@code -Dreplication.seeds=N}, from {@code -Dreplication.firstSeed}. */
@Tag("slow")
class RandomFaultsTest {
    static LongStream seeds() {
        long first = Long.getLong("replication.firstSeed", 0);
        return LongStream.range(first, first + Long.getLong("replication.seeds", 60));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void savedWritesSurviveAndCutsAreFinal(long seed) {
        assertThatCode(() -> new Storm(seed, _ -> "").run()).as("seed %d", seed).doesNotThrowAnyException();
    }

    /** Drains and new nodes take the cluster in and out of having three zones. */
    @ParameterizedTest
    @MethodSource("seeds")
    void alsoInZones(long seed) {
        assertThatCode(() -> new Storm(seed, machine -> "z" + machine.charAt(1) % 3).run())
                .as("seed %d", seed)
                .doesNotThrowAnyException();
    }

    /** Values go cold as fast as they can. Some seeds' are so short that most changes are edits. */
    @ParameterizedTest
    @MethodSource("seeds")
    void alsoWithColdValues(long seed) {
        Storm storm = new Storm(seed, _ -> "");
        storm.cluster.keepWarmAtMost(0);
        storm.cluster.valueBytes = seed % 2 == 0 ? 3 : 40;
        storm.cluster.keys = 150;
        assertThatCode(storm::run).as("seed %d", seed).doesNotThrowAnyException();
    }

    private static final class Storm {
        private final Random random;
        private final Cluster cluster;
        private final Map<Integer, MemoryDisk> oldDisks = new HashMap<>();
        private byte @Nullable [] oldMap;

        /** Two copies make a save, so only one disk may go back between moments at which the cluster is whole. */
        private boolean diskWentBack;

        Storm(long seed, UnaryOperator<String> zoneOfMachine) {
            random = new Random(seed * 0x9E3779B97F4A7C15L);
            int nodes = 1 + random.nextInt(7);
            cluster = new Cluster(seed, nodes, 1 + random.nextInt(nodes), 1 + random.nextInt(10), zoneOfMachine);
            cluster.hurriedShare = new double[] {0, 0.1, 1}[(int) (seed % 3)];
            cluster.controllers.clearsSlowly = true;
            cluster.entertainGuests();
        }

        void run() {
            cluster.settleAndCheck();
            // Only a cluster of one node has a copy that nothing can replace, so only its disk is spared.
            assertThat(replicated()).isEqualTo(cluster.nodes.size() > 1);
            diskWentBack = !replicated();
            for (int i = 0; i < 40; i++) {
                inject(random.nextInt(cluster.nodes.size()));
                cluster.time.run(span());
                diskWentBack &= !(cluster.whole() && replicated());
            }
            cluster.restartTheDead();
            cluster.settleAndCheck();
        }

        private boolean replicated() {
            return IntStream.range(0, cluster.ledgers.size())
                    .allMatch(shard -> cluster.entry(shard).voters().size() > 1);
        }

        private long span() {
            return random.nextLong(new long[] {3, 30, 400}[random.nextInt(3)] * MILLI);
        }

        private void inject(int index) {
            FakeNode node = cluster.nodes.get(index);
            node.overloaded = !node.overloaded;
            switch (random.nextInt(14)) {
                case 0, 1 -> cluster.crash(index, span());
                case 2, 3 -> restart(index);
                case 4 -> cluster.restartTheDead();
                case 5 -> {
                    cluster.controllers.evict(node.self());
                    cluster.time.after(span(), () -> node.run(node::rejoin));
                }
                case 6 -> node.stallDisk(random.nextInt(5) == 0 ? 4_000 * MILLI : span());
                case 7, 8 ->
                    node.stallLinks(
                            cluster.nodes
                                    .get(random.nextInt(cluster.nodes.size()))
                                    .self(),
                            span());
                case 9 -> {
                    cluster.controllers.placer.drain(node.name, random.nextBoolean());
                    cluster.controllers.commit();
                }
                case 10 -> {
                    if (cluster.nodes.size() < 8) {
                        cluster.add("m" + random.nextInt(4));
                    }
                }
                case 11 -> {
                    oldDisks.put(index, node.disk.copy());
                    oldMap = cluster.controllers.backUp();
                    cluster.controllers.oneWitness = false;
                }
                case 12 -> cutPower(index);
                default -> restartControllers();
            }
        }

        private void restart(int index) {
            cluster.crash(index, span());
            MemoryDisk disk = cluster.nodes.get(index).disk;
            if (!diskWentBack && random.nextBoolean()) {
                diskWentBack = true;
                disk = oldDisks.getOrDefault(index, new MemoryDisk()).copy();
            }
            cluster.restart(index, disk);
        }

        private byte[] mapOnDisk() {
            byte[] present = cluster.controllers.backUp();
            if (oldMap == null || random.nextBoolean()) {
                return present;
            }
            // If the map goes back together with the only witness of a later change, nothing left can show it.
            if (cluster.controllers.oneWitness) {
                if (diskWentBack) {
                    return present;
                }
                diskWentBack = true;
            }
            return oldMap;
        }

        private void cutPower(int index) {
            cluster.nodes.forEach(FakeNode::crash);
            cluster.controllers.restart(mapOnDisk());
            restart(index);
            cluster.restartTheDead();
        }

        private void restartControllers() {
            cluster.controllers.restart(mapOnDisk());
            cluster.nodes.forEach(node -> node.later(node::rejoin));
        }
    }
}
