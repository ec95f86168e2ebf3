package dev.weft.controller.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.controller.lease.FakeCluster.Member;
import dev.weft.controller.state.Command;
import dev.weft.membership.Timing;
import dev.weft.membership.View;
import dev.weft.membership.protocol.Departure;
import dev.weft.membership.protocol.Encodings;
import dev.weft.membership.protocol.ToController;
import dev.weft.model.ThreadId;
import dev.weft.net.Network;
import dev.weft.placement.Layout;
import dev.weft.placement.Node;
import dev.weft.placement.Report;
import dev.weft.placement.Straggler;
import dev.weft.wire.In;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leases while main loops are busy or stuck, and while controllers are slow or away. All times are on the fake clock. */
class SlowLoopsTest {
    private final FakeCluster cluster = new FakeCluster(1, 3, 3);
    private final World world = cluster.world;
    private final Member a = cluster.node("a", "ma");
    private final Member b = cluster.node("b", "mb");

    @BeforeEach
    void settle() {
        cluster.node("c", "mc");
        cluster.settle();
        world.run(1_000);
    }

    @Test
    void aMemberWhoseTurnsEachOutlastALeaseKeepsIt() {
        for (int turn = 0; turn < 10; turn++) {
            a.host.stall();
            world.run(2_900);
            assertThat(a.client.leased()).isTrue();
            a.host.endStall();
        }
        world.run(1_000);
        assertThat(a.leasesRegained).isZero();
        assertThat(cluster.status().evictions()).isEmpty();
    }

    @Test
    void aMemberWhoseLoopIsStuckIsEvictedAndLosesItsLease() {
        long old = a.client.self();
        a.host.stall();
        world.await(4_000, () -> b.view().member(old) == null);
        assertThat(b.view().describeGone(old)).contains("its loop was stuck");
        world.await(3_000, b::isStable);
        assertThat(a.client.leased()).isFalse();
        a.host.endStall();
        cluster.settle();
        assertThat(a.client.self()).isGreaterThan(old);
    }

    @Test
    void itLosesItEvenIfNoControllerCanEvictIt() {
        cluster.controllers.forEach(World.Host::stall);
        a.host.stall();
        world.await(6_300, () -> !a.client.leased());
        for (int i = 0; i < 300; i++) {
            a.host.resetConnections();
            world.run(100);
            assertThat(a.client.leased()).isFalse();
        }
        assertThat(b.client.leased()).isTrue();
    }

    /** The cluster checks at each step that no lease outlives its barrier, which is what keeps two from serving one shard. */
    @Test
    void noMixOfStallsPausesAndCutsKeepsAStuckMembersLeaseOrLeavesOneWithout() {
        for (int seed = 0; seed < 150; seed++) {
            mixFaults(seed);
        }
    }

    private static void mixFaults(int seed) {
        FakeCluster mixed = new FakeCluster(seed, 3, 3);
        List<Member> nodes = IntStream.range(0, 4)
                .mapToObj(i -> mixed.node("n" + i, "m" + i))
                .toList();
        mixed.settle();
        Random random = new Random(seed);
        Member stuck = nodes.getFirst();
        List<World.Host> hosts = Stream.concat(
                        mixed.controllers.stream(), nodes.stream().skip(1).map(node -> node.host))
                .toList();
        mixed.world.run(random.nextInt(500));
        stuck.host.stall();
        long since = mixed.world.now;
        for (int step = 0; step < 30; step++) {
            World.Host host = hosts.get(random.nextInt(hosts.size()));
            switch (random.nextInt(8)) {
                case 0 -> host.stall();
                case 1 -> host.pause();
                case 2 -> mixed.world.cut(host, random.nextBoolean() ? stuck.host : hosts.get(random.nextInt(3)));
                case 3 -> mixed.world.cut(stuck.host, host);
                case 4 -> stuck.host.resetConnections();
                case 5 -> mixed.world.heal();
                default -> hosts.forEach(World.Host::endStall);
            }
            mixed.world.run(random.nextInt(1_500));
            assertThat(stuck.client.leased() && mixed.world.now - since > 6_300 * World.MILLI)
                    .as("it has its lease in seed %d", seed)
                    .isFalse();
        }
        mixed.world.heal();
        hosts.forEach(World.Host::endStall);
        stuck.host.endStall();
        mixed.settle();
    }

    @Test
    void controllersWhoseMainLoopsAreStuckGoOnGranting() {
        cluster.controllers.forEach(World.Host::stall);
        world.run(20_000);
        cluster.controllers.forEach(World.Host::endStall);
        cluster.settle();
        assertThat(cluster.members).allMatch(member -> member.leasesRegained == 0 && member.expulsions.isEmpty());
    }

    @Test
    void aGrantWaitsForAFenceButNotForOtherChanges() {
        a.host.stall();
        cluster.client("x", "app");
        world.run(2_900);
        assertThat(b.view().epoch()).isGreaterThan(a.view().epoch());
        assertThat(a.client.leased()).isTrue();
        a.host.endStall();
        cluster.settle();

        a.host.stall();
        b.condemn(new ThreadId(1, 1));
        world.await(2_650, () -> !a.client.leased());
        a.host.endStall();
        world.await(50, a.client::leased);
        assertThat(a.expulsions).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {5_000, 12_000, 120_000})
    void pausedControllersCostAPauseAndNoRejoin(long millis) {
        long dials = a.host.dials;
        cluster.controllers.forEach(World.Host::pause);
        world.run(millis);
        assertThat(a.client.leased()).isFalse();
        assertThat(a.client.cutOffNanos(a.host.nanoTime())).isLessThan(Timing.LEASE);
        cluster.controllers.forEach(World.Host::resume);
        world.await(600, () -> cluster.members.stream().allMatch(member -> member.client.leased()));
        world.run(10_000);
        assertThat(cluster.status().evictions()).isEmpty();
        assertThat(cluster.members).allMatch(member -> member.leasesRegained == 1 && member.expulsions.isEmpty());
        if (millis < 15_000) {
            assertThat(a.host.dials - dials).as("new handshakes").isZero();
        }
    }

    @Test
    void aMemberThatReachesOnlyOneOfTwoControllersIsEvictedOnceAndWaits() {
        long old = a.client.self();
        int leader = cluster.status().leader();
        cluster.controllers.get((leader + 1) % 3).kill();
        world.separate(a.host, cluster.controllers.get((leader + 2) % 3));
        world.await(4_500, () -> b.view().member(old) == null);
        assertThat(b.view().describeGone(old)).contains("could not reach a majority");
        world.run(30_000);
        assertThat(cluster.status().evictions())
                .extracting(Departure::incarnation)
                .containsExactly(old);
        assertThat(a.client.waitingFor()).contains("not connected to a majority");
        world.heal();
        world.await(2_000, a.client::leased);
    }

    @Test
    void controllersThatHaveLostEveryDiskEndTheIncarnationsThatTheyForgot() {
        long old = a.client.self();
        for (int index = 0; index < 3; index++) {
            cluster.restartController(index);
        }
        cluster.log.disks.clear();
        cluster.settle();
        assertThat(a.expulsions).first().asString().contains("do not remember");
        assertThat(a.client.self()).isGreaterThan(old);
    }

    @Test
    void mostOfALargeClusterFallingSilentAtOnceIsFirstTakenForAPause() {
        List<Member> clients = IntStream.range(0, 70)
                .mapToObj(i -> cluster.client("x" + i, "app"))
                .toList();
        cluster.settle();
        clients.forEach(client -> client.host.pause());
        world.run(3_000);
        assertThat(a.client.evictsInTime()).isFalse();
        world.run(9_000);
        assertThat(cluster.status().evictions()).isEmpty();
        world.await(5_000, () -> a.view().members().size() == 3);
    }

    @Test
    void thoseThatComeBackFromItLaterThanTheRestHaveTheWholeLimitAndNoMore() {
        List<Member> clients = IntStream.range(0, 70)
                .mapToObj(i -> cluster.client("x" + i, "app"))
                .toList();
        cluster.settle();
        clients.forEach(client -> client.host.pause());
        world.run(9_000);
        clients.stream().skip(2).forEach(client -> client.host.resume());
        world.run(2_500);
        clients.getFirst().host.resume();
        world.run(1_000);
        assertThat(cluster.status().evictions()).extracting(Departure::title).containsExactly("client x1");
    }

    @Test
    void aStallingNodeWhoseProcessRunsHandsItsShardsOverAndStays() {
        makeStraggler();
        for (int turn = 0; turn < 20; turn++) {
            a.host.stall();
            world.run(900);
            a.host.pause();
            world.run(turn % 2 == 0 ? 150 : 300);
            a.host.resume();
            a.host.endStall();
        }
        assertThat(cluster.status().evictions()).isEmpty();
    }

    @Test
    void oneWhoseProcessKeepsFreezingIsEvicted() {
        makeStraggler();
        for (int turn = 0; turn < 4; turn++) {
            a.host.pause();
            world.run(920);
            a.host.resume();
            world.run(80);
        }
        assertThat(cluster.status().evictions()).singleElement().asString().contains("frozen for most of the time");
    }

    private void makeStraggler() {
        Layout layout = (Layout) a.view().shards();
        for (int shard = 0; shard < layout.count(); shard++) {
            byte[] whole = Encodings.bytes(new Report(shard, layout.entry(shard).revision(), Report.Kind.WHOLE, 0));
            cluster.members.forEach(member -> member.client.place(whole));
        }
        a.client.place(Encodings.bytes(Report.of(Node.Condition.STALLING)));
        world.await(2_000, () -> !Straggler.of((Layout) b.view().shards()).isEmpty());
    }

    @Test
    void repairsWaitAfterAMassLossUntilNodesHaveStoppedComingBack() {
        List<Member> lost = IntStream.range(0, 16)
                .mapToObj(i -> cluster.node("n" + i, "m" + i))
                .toList();
        cluster.settle();
        lost.forEach(member -> member.host.kill());
        world.await(4_000, () -> a.view().members().size() == 3);
        world.run(8_000);
        cluster.node("n0", "m0");
        world.run(8_000);
        assertThat(cluster.log.commands()).doesNotContain(new Command.ResumeRepairs());
        world.run(3_000);
        assertThat(cluster.log.commands()).containsOnlyOnce(new Command.ResumeRepairs());
    }

    @Test
    void aMemberThatGetsGrantsButNoViewsDoesNotHoldUpTheBarrierForEver() {
        long old = a.client.self();
        a.host.longestFrame = 100;
        IntStream.range(0, 20).forEach(thread -> b.condemn(new ThreadId(1, thread)));
        world.await(6_500, () -> b.view().member(old) == null);
        assertThat(b.view().describeGone(old)).contains("view did not reach it");
        world.await(3_000, b::isStable);
    }

    @Test
    void toolsThatAskALargeClusterAtAboutTheSameTimeShareOneStatus() {
        IntStream.range(0, 200).forEach(i -> cluster.client("x" + i, "app"));
        cluster.settle();
        Set<Long> answeredAt = new HashSet<>();
        int[] answers = {0};
        for (int tool = 0; tool < 20; tool++) {
            Network.Receiver receiver = new Network.Receiver() {
                @Override
                public void received(In frame) {
                    answers[0]++;
                    answeredAt.add(world.now / (10 * World.MILLI));
                }

                @Override
                public void closed(String reason) {}
            };
            a.host.connect(cluster.leader().address, receiver)
                    .send(new ToController.Ask(ToController.Ask.Verb.STATUS, "", ""));
            world.run(4);
        }
        world.await(250, () -> answers[0] == 20);
        assertThat(answeredAt).hasSizeLessThanOrEqualTo(4);
    }

    @Test
    void busyFollowersDoNotMoveTheLead() {
        World.Host leader = cluster.leader();
        List<World.Host> followers =
                cluster.controllers.stream().filter(host -> host != leader).toList();
        followers.forEach(World.Host::stall);
        world.run(3_000);
        assertThat(cluster.log.handOvers).isZero();
    }

    @Test
    void aLongListOfStuckThreadsThatKeepsChangingIsSentSeldomButNoBarrierEndsWithoutIt() {
        IntStream.range(0, 100).forEach(i -> cluster.client("x" + i, "app"));
        cluster.settle();
        long before = cluster.leader().bytesSent;
        for (int change = 0; change < 50; change++) {
            a.stuck = IntStream.range(change, change + 3_000)
                    .mapToObj(thread -> new View.Stuck(new ThreadId(1, thread), List.of(-7L)))
                    .toList();
            a.client.report(a.view().fenceEpoch(), a.stuck);
            world.run(200);
        }
        assertThat(cluster.leader().bytesSent - before).isLessThan(25_000_000);

        long fence = b.view().fenceEpoch();
        b.condemn(new ThreadId(1, 1));
        world.await(200, () -> b.view().stableEpoch() > fence);
        assertThat(b.view().stuck()).isEqualTo(a.stuck);
        a.stuck = List.of();
        a.client.report(a.view().fenceEpoch(), a.stuck);
        world.await(200, () -> b.view().stuck().isEmpty());
    }

    @Test
    void onlyAFewMembersAtATimeGoForBrokenLinks() {
        List<Member> clients = IntStream.range(0, 30)
                .mapToObj(i -> cluster.client("x" + i, "app"))
                .toList();
        cluster.settle();
        for (int round = 0; round < 16; round++) {
            clients.forEach(client -> client.client.complain(a.client.self()));
            world.run(250);
        }
        assertThat(cluster.status().evictions()).hasSize(8);
    }
}
