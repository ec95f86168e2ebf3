package dev.weft.controller.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.controller.lease.FakeCluster.Member;
import dev.weft.controller.quorum.Consensus.Position;
import dev.weft.controller.quorum.Consensus.Saved;
import dev.weft.membership.protocol.Departure;
import dev.weft.membership.protocol.ToController.Ask.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Controllers that restart on old or empty disks. {@link FakeCluster} checks leases and incarnations throughout. */
@Tag("slow")
class RestartTest {
    @Test
    void aRestartedControllerGrantsNothingUntilItHasCaughtUp() {
        FakeCluster cluster = new FakeCluster(1, 3, 1);
        Member node = cluster.node("a", "ma");
        cluster.settle();
        cluster.controllers.get(0).pause();
        cluster.restartController(1);
        cluster.world.await(2_650, () -> !node.client.leased());
        cluster.world.run(30_000);
        assertThat(node.client.leased()).isFalse();

        cluster.controllers.get(0).resume();
        cluster.settle();
        assertThat(node.view().epoch()).as("no new era was needed").isLessThan(100);
    }

    @Test
    void withEveryDiskLostTheControllersGoOnAboveWhatANodeRemembers() {
        FakeCluster cluster = new FakeCluster(1, 3, 1);
        for (int index = 0; index < 3; index++) {
            cluster.restartController(index);
        }
        Member forgetful = cluster.node("a", "ma");
        cluster.settle();
        Member node = cluster.node("b", "mb");
        node.floor = 50_000;
        cluster.world.run(1_000);
        cluster.settle();
        assertThat(node.client.self()).isGreaterThan(50_000);
        assertThat(forgetful.client.self()).isGreaterThan(50_000);
    }

    @Test
    void aNewEraStartsFromTheNewestDisk() {
        FakeCluster cluster = new FakeCluster(1, 3, 1);
        Member node = cluster.node("a", "ma");
        cluster.settle();
        Saved old = cluster.log.disks.get(0);
        Member second = cluster.node("b", "mb");
        cluster.settle();
        node.host.kill();
        second.host.kill();
        for (int index = 0; index < 3; index++) {
            cluster.restartController(index);
        }
        cluster.log.disks.put(0, old);
        cluster.log.disks.put(1, Saved.NONE);
        cluster.settle();
        assertThat(cluster.status().evictions()).extracting(Departure::title).containsExactly("node a", "node b");
    }

    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "5, true", "5, false"})
    void aMajorityGoesOnOnlyAtAnOperatorsWordAndTheOthersJoinLater(int size, boolean firstRestarts) {
        FakeCluster cluster = new FakeCluster(1, size, 1);
        Member node = cluster.node("a", "ma");
        cluster.settle();
        long epoch = node.view().epoch();
        int majority = size / 2 + 1;
        cluster.controllers.subList(majority, size).forEach(World.Host::kill);
        IntStream.range(firstRestarts ? 0 : 1, majority).forEach(cluster::restartController);
        cluster.world.run(30_000);
        assertThat(cluster.status().awaitsAbsentControllers()).isTrue();

        node.ask(Verb.GO_ON_WITH_MAJORITY, "");
        cluster.world.await(10_000, node.client::leased);
        assertThat(node.client.self()).isGreaterThan(epoch + 10_000);

        // The word does not hold for the next era.
        cluster.world.run(3_000);
        cluster.restartController(1);
        cluster.world.run(30_000);
        assertThat(cluster.status().awaitsAbsentControllers()).isTrue();

        epoch = node.view().epoch();
        IntStream.range(majority, size).forEach(cluster::restartController);
        Saved stale = cluster.log.disks.get(majority);
        cluster.log.disks.put(
                majority, new Saved(new Position(stale.position().era() + 1, 9, 1), stale.snapshot(), stale.entries()));
        cluster.settle();
        assertThat(node.client.self()).isGreaterThan(epoch + 10_000);
    }

    @Test
    void aFollowerWhoseLogIsStuckTakesANewInstance() {
        FakeCluster cluster = new FakeCluster(1, 3, 1);
        Member node = cluster.node("a", "ma");
        cluster.settle();
        int follower = (cluster.status().leader() + 1) % 3;
        cluster.log.wedge(follower);
        cluster.node("b", "mb");
        cluster.settle();
        cluster.world.await(
                17_000, () -> !cluster.status().controllers().get(follower).caughtUp());
        cluster.settle();
        assertThat(node.expulsions).isEmpty();
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void overlappingFaultsBreakNoLeaseAndEverybodyReturns(long seed) {
        int size = seed % 4 == 0 ? 5 : 3;
        FakeCluster cluster = new FakeCluster(seed, size, 4);
        World world = cluster.world;
        RandomGenerator random = world.random;
        List<Member> nodes = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            nodes.add(cluster.node("n" + index, "m" + index % 3));
        }
        cluster.client("x", "app");
        cluster.settle();
        Map<Integer, Saved> oldDisks = Map.copyOf(cluster.log.disks);

        for (int fault = 0; fault < 30; fault++) {
            int index = random.nextInt(size);
            int number = random.nextInt(nodes.size());
            Member node = nodes.get(number);
            World.Host controller = cluster.controllers.get(index);
            World.Host any = random.nextBoolean() ? controller : node.host;
            switch (random.nextInt(10)) {
                case 0 -> cluster.restartController(index);
                case 1 -> {
                    cluster.restartController(index);
                    // Some disk always stays whole, as do the nodes' memories of the epoch.
                    if (index > 0) {
                        cluster.log.disks.put(
                                index, random.nextBoolean() ? Saved.NONE : oldDisks.getOrDefault(index, Saved.NONE));
                    }
                }
                case 2 -> {
                    node.host.kill();
                    nodes.set(number, cluster.node("n" + number, "m" + number % 3));
                    nodes.get(number).floor = Math.max(node.floor, node.view().epoch());
                }
                case 3 -> {
                    any.pause();
                    world.after(random.nextInt(8_000) * World.MILLI, any::resume);
                }
                case 4 -> cluster.isolate(any);
                case 5 -> world.cut(controller, node.host);
                case 6 -> any.resetConnections();
                case 7 ->
                    node.host.execute(
                            () -> node.client.complain(nodes.getFirst().client.self()));
                default -> world.heal();
            }
            world.run(random.nextInt(2_500));
        }
        world.heal();
        world.run(8_000);
        cluster.settle();
        assertThat(cluster.status().members()).hasSize(5);
    }

    @Test
    void aLeaderThatNobodyCanDialGivesWay() {
        FakeCluster cluster = new FakeCluster(1, 3, 1);
        cluster.node("a", "ma");
        cluster.settle();
        cluster.leader().closePort();
        Member joiner = cluster.node("b", "mb");
        cluster.world.run(5_000);
        assertThat(joiner.client.leased()).isTrue();
    }
}
