package dev.weft.controller.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.controller.lease.FakeCluster.Member;
import dev.weft.membership.View;
import dev.weft.membership.protocol.Departure;
import dev.weft.membership.protocol.Encodings;
import dev.weft.membership.protocol.ToController;
import dev.weft.model.ThreadId;
import dev.weft.placement.Layout;
import dev.weft.placement.Report;
import dev.weft.placement.WriteRate;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What members see. All times are on the fake clock. */
class LeaseTest {
    private final FakeCluster cluster = new FakeCluster(1, 3, 3);
    private final World world = cluster.world;
    private final Member a = cluster.node("a", "ma");
    private final Member b = cluster.node("b", "mb");
    private final Member c = cluster.node("c", "mc");

    @BeforeEach
    void settle() {
        cluster.settle();
        world.run(1_000);
    }

    @Test
    void aMemberThatIsCutOffLosesItsLeaseThenIsEvictedAndRejoinsOnceItIsTold() {
        long old = a.client.self();
        long start = world.now;
        cluster.isolate(a.host);

        world.await(2_650, () -> !a.client.leased());
        assertThat(b.view().member(old)).isNotNull();
        world.await(1_000, () -> b.view().member(old) == null && b.isStable());
        assertThat(world.now - start).isLessThan(3_100 * World.MILLI);
        assertThat(b.view().describeGone(old)).contains("node a").contains("heard nothing");
        // Its threads fail from then on; see CutOffTest.
        world.await(2_000, () -> a.client.cutOffNanos(a.host.nanoTime()) >= 4_000 * World.MILLI);
        assertThat(world.now - start).isBetween(3_500 * World.MILLI, 4_100 * World.MILLI);
        world.run(60_000);
        assertThat(a.expulsions).isEmpty();
        assertThat(a.client.leased()).isFalse();
        world.heal();
        world.await(1_000, () -> a.expulsions.size() == 1);
        assertThat(a.leasesRegained).isZero();
        cluster.settle();
        assertThat(a.client.self()).isGreaterThan(old);
    }

    @Test
    void theSilentMembersOfOneMachineGoInOneEpochAndItsOthersStay() {
        List<Member> lost = new ArrayList<>(List.of(a));
        for (int i = 0; i < 3; i++) {
            world.run(120);
            lost.add(cluster.node("a" + i, "ma"));
        }
        Member healthy = cluster.node("healthy", "ma");
        cluster.settle();
        lost.forEach(member -> member.host.pause());

        world.await(3_100, () -> b.view().member(a.client.self()) == null);
        assertThat(cluster.status().evictions())
                .hasSize(4)
                .extracting(Departure::epoch)
                .containsOnly(b.view().fenceEpoch());
        assertThat(b.view().member(healthy.client.self())).isNotNull();
    }

    @Test
    void aMemberThatSpeaksButCannotHearIsEvicted() {
        long old = a.client.self();
        cluster.controllers.forEach(controller -> world.cut(controller, a.host));
        world.await(3_900, () -> b.view().member(old) == null);
    }

    @Test
    void aLeaseThatLapsesBrieflyIsRegained() {
        cluster.controllers.forEach(World.Host::pause);
        world.await(2_650, () -> !a.client.leased());
        cluster.controllers.forEach(World.Host::resume);
        world.run(10_000);
        assertThat(a.leasesRegained).isEqualTo(1);
        assertThat(cluster.status().evictions()).isEmpty();
    }

    @Test
    void repeatedStallsShorterThanALeaseEvictNobody() {
        for (int stall = 0; stall < 20; stall++) {
            a.host.pause();
            world.run(1_500);
            a.host.resume();
            world.run(20);
        }
        assertThat(cluster.status().evictions()).isEmpty();
    }

    @Test
    void aJoinerThatIsSlowToShakeHandsIsNotEvicted() {
        for (long millis = 500; millis <= 3_500; millis += 500) {
            Member cold = cluster.node("cold" + millis, "cold" + millis);
            cold.host.handshakeMillis = millis;
            cold.host.readingMillis = 400;
            world.await(20_000, cold.client::leased);
            world.run(5_000);
        }
        assertThat(cluster.status().evictions()).isEmpty();
    }

    @Test
    void aMemberWhoseLoopTakesOverASecondForEachTurnIsNotEvicted() {
        for (int turn = 0; turn < 30; turn++) {
            a.host.pause();
            world.run(1_100);
            a.host.resume();
        }
        assertThat(cluster.status().evictions()).isEmpty();
        assertThat(a.expulsions).isEmpty();
    }

    @Test
    void whenEverybodyFallsSilentTheControllersAreSlowToBlame() {
        cluster.members.forEach(member -> cluster.isolate(member.host));
        world.run(3_000);
        world.heal();
        world.run(10_000);
        assertThat(cluster.status().evictions()).isEmpty();
    }

    @Test
    void aPausedLeaderNeitherEvictsTheHealthyNorShieldsTheDead() {
        World.Host leader = cluster.leader();
        long old = a.client.self();
        leader.pause();
        a.host.kill();
        world.await(3_500, () -> b.view().member(old) == null && b.isStable());
        world.run(20_000);
        leader.resume();
        world.run(10_000);
        assertThat(cluster.status().evictions())
                .extracting(Departure::incarnation)
                .containsExactly(old);
        assertThat(b.leasesRegained).isZero();
    }

    @Test
    void anIdleMemberRenewsTwiceASecond() {
        world.run(1_000);
        long before = a.host.framesSent;
        world.run(10_000);
        assertThat(a.host.framesSent - before).isBetween(19L * 3, 21L * 3);
    }

    @Test
    void aMemberThatCannotReachTheLeaderWorksThroughTheFollowers() {
        world.separate(a.host, cluster.leader());
        world.run(2_000);
        long fence = a.view().fenceEpoch();
        a.condemn(new ThreadId(1, 1));
        world.await(1_000, () -> a.view().stableEpoch() > fence);
        assertThat(a.expulsions).isEmpty();
    }

    @Test
    void aCrashOnAControllersHostNeedsNoLeaseWait() {
        Member d = cluster.node("d", "c1");
        cluster.settle();
        assertStableSoonAfterKilling(d, 50);
    }

    @Test
    void aNeighbourProvesACrash() {
        cluster.node("d", "ma");
        cluster.settle();
        assertStableSoonAfterKilling(a, 50);
    }

    @Test
    void aNodesNextProcessProvesItsCrash() {
        long old = a.client.self();
        a.host.kill();
        world.run(300);
        Member again = cluster.node("a", "ma");
        world.await(300, () -> again.client.leased() && again.isStable());
        assertThat(again.view().describeGone(old)).contains("process died");
    }

    @Test
    void aClosedPortEvictsAtOnceButTheBarrierWaitsOutTheLease() {
        long frames = a.host.framesSent;
        world.await(600, () -> a.host.framesSent > frames);
        world.run(100);
        long old = a.client.self();
        a.host.refuses = true;
        a.host.kill();
        long evictedAfter = world.await(500, () -> b.view().member(old) == null);
        assertThat(b.view().describeGone(old)).contains("nothing listens");
        assertThat(evictedAfter + world.await(3_000, b::isStable)).isGreaterThan(2_250);
    }

    @Test
    void itsNextProcessEndsThatWait() {
        world.run(3_000); // until then the controllers allow for grants that they have forgotten
        long old = a.client.self();
        a.host.refuses = true;
        a.host.kill();
        world.await(500, () -> b.view().member(old) == null);
        Member again = cluster.node("a", "ma");
        world.await(300, () -> again.client.leased() && again.isStable());
    }

    @Test
    void aFirewallThatRefusesTheControllersEvictsNobody() {
        c.host.refuses = true;
        for (int i = 0; i < 20; i++) {
            c.host.resetConnections();
            world.run(1_130);
        }
        assertThat(cluster.status().evictions()).isEmpty();
    }

    @Test
    void brokenConnectionsProveNothing() {
        long old = a.client.self();
        a.host.kill();
        b.client.suspect(old);
        c.host.resetConnections();
        assertThat(world.await(3_100, () -> b.view().member(old) == null)).isGreaterThan(2_300);
        assertThat(c.expulsions).isEmpty();
    }

    @Test
    void condemnationsShareAnEpochAndTheirBarrierTakesMilliseconds() {
        Set<ThreadId> seen = new HashSet<>();
        long before = b.view().epoch();
        for (int thread = 0; thread < 100; thread++) {
            a.condemn(new ThreadId(1, thread));
        }
        world.await(10, () -> {
            seen.addAll(b.view().condemned().keySet());
            return b.view().stableEpoch() > before;
        });
        assertThat(seen).hasSize(100);
        assertThat(b.view().condemned()).isEmpty();
        assertThat(b.view().epoch()).isEqualTo(before + 2);
    }

    @Test
    void stuckThreadsAreListedBeforeTheBarrierEndsAndLeaveWithTheirMember() {
        long before = b.view().epoch();
        ThreadId thread = new ThreadId(1, 1);
        a.stuck = List.of(new View.Stuck(thread, List.of(-7L)));
        c.stuck = List.of(new View.Stuck(new ThreadId(1, 2), List.of()));
        b.condemn(thread);
        world.await(50, () -> b.view().stableEpoch() > before);
        assertThat(b.view().stuck()).hasSize(2);

        c.stuck = List.of();
        c.client.report(c.view().fenceEpoch(), c.stuck);
        world.await(50, () -> b.view().stuck().equals(a.stuck));
        a.host.kill();
        world.await(3_100, () -> b.view().stuck().isEmpty());
    }

    @Test
    void membersThatAreSlowToReportAreWaitedForAndStay() {
        a.reports = false;
        c.reports = false;
        b.condemn(new ThreadId(1, 1));
        world.run(60_000);
        assertThat(cluster.status().evictions()).isEmpty();
        assertThat(b.isStable()).isFalse();

        a.client.report(a.view().fenceEpoch(), List.of());
        c.client.report(c.view().fenceEpoch(), List.of());
        world.await(50, b::isStable);
    }

    @Test
    void oneThatNeverReportsHoldsTheBarrierUpOnlyWhileItHasALease() {
        a.reports = false;
        b.condemn(new ThreadId(1, 1));
        world.run(100);
        cluster.isolate(a.host);
        assertThat(world.await(3_100, b::isStable)).isGreaterThan(2_200);
    }

    @Test
    void aLaterEvictionDoesNotHoldUpAnEarlierOne() {
        long first = a.client.self();
        long second = c.client.self();
        evictUnheard(a);
        world.run(1_500);
        evictUnheard(c);

        world.await(1_500, () -> b.view().isFenced(first));
        assertThat(b.view().isFenced(second)).isFalse();
        assertThat(world.await(1_700, () -> b.view().isFenced(second))).isGreaterThan(1_000);
    }

    /** It may have had an object of the first one's shards on loan, and that object's threads die only with it. */
    @Test
    void unlessItTakesAMemberThatNeverReportedTheEarlierOne() {
        long first = a.client.self();
        c.reports = false;
        evictUnheard(a);
        world.run(1_500);
        evictUnheard(c);

        world.await(3_100, () -> b.view().isFenced(first));
        assertThat(b.isStable()).isTrue();
    }

    /** The member does not hear of it, so its whole lease is waited out. */
    private void evictUnheard(Member member) {
        long incarnation = member.client.self();
        cluster.isolate(member.host);
        b.ask(ToController.Ask.Verb.EVICT, Long.toString(incarnation));
        world.await(50, () -> b.view().member(incarnation) == null);
    }

    @Test
    void aBrokenLinkCostsOneEndWhichStaysOutUntilItIsMended() {
        world.separate(a.host, b.host);
        complainTwice(a, b);
        world.await(500, () -> !b.expulsions.isEmpty());
        world.run(20_000);
        assertThat(b.client.self()).isZero();
        assertThat(b.client.waitingFor()).contains("cannot reach a");

        world.heal();
        cluster.settle();
        assertThat(cluster.status().evictions()).hasSize(1);
    }

    @Test
    void theBarrierDoesNotWaitOutTheLeaseOfAMemberThatHasGivenItUp() {
        world.separate(a.host, b.host);
        complainTwice(a, b);
        world.await(500, () -> !b.expulsions.isEmpty());
        world.run(200);
        assertThat(a.isStable()).isFalse();
        world.await(900, a::isStable);
    }

    @Test
    void aNodeInMostComplaintsGoesBeforeAnyClientAndOtherwiseTheClientGoes() {
        Member client = cluster.client("x", "app");
        cluster.settle();
        List.of(b, c, client).forEach(other -> complainTwice(a, other));
        world.run(500);
        cluster.settle();
        complainTwice(client, b);
        world.run(500);
        assertThat(cluster.status().evictions()).extracting(Departure::title).containsExactly("node a", "client x");
    }

    @Test
    void aComplaintThatAPauseExplainsIsDropped() {
        a.host.pause();
        world.run(2_000);
        complainTwice(b, a);
        world.run(100);
        a.host.resume();
        world.run(5_000);
        assertThat(cluster.status().evictions()).isEmpty();
    }

    @Test
    void aComplaintThatIsNotRepeatedEvictsNobody() {
        a.client.complain(b.client.self());
        world.run(5_000);
        a.client.complain(b.client.self());
        world.run(5_000);
        assertThat(cluster.status().evictions()).isEmpty();
    }

    /** As a link does while it is broken. */
    private void complainTwice(Member by, Member of) {
        long peer = of.client.self();
        by.client.complain(peer);
        world.after(250 * World.MILLI, () -> by.client.complain(peer));
    }

    @Test
    void aMemberThatThawsAsItIsEvictedDoesNotHoldUpTheBarrier() {
        for (int pause = 2_500; pause <= 2_900; pause += 10) {
            long old = a.client.self();
            a.host.pause();
            world.run(pause);
            a.host.resume();
            world.run(600);
            assertThat(b.isStable())
                    .as("after a pause of %d ms, in which %d was evicted", pause, old)
                    .isTrue();
            cluster.settle();
            world.run(1_000 + pause % 250);
        }
        assertThat(a.expulsions).isNotEmpty();
    }

    @Test
    void aSecondLiveProcessWithANodesNameIsRefused() {
        Member twin = cluster.node("a", "elsewhere");
        world.await(5_000, () -> twin.refusal != null);
        assertThat(twin.refusal).contains("node a is already running").contains("another name");
        assertThat(cluster.status().evictions()).isEmpty();
    }

    @Test
    void aNodeThatThawsAfterItWasReplacedIsRefused() {
        a.host.pause();
        Member heir = cluster.node("a", "elsewhere");
        world.await(4_000, heir.client::leased);
        a.host.resume();
        world.await(6_000, () -> a.refusal != null);
        assertThat(heir.expulsions).isEmpty();
    }

    @Test
    void aClientNeedsTheCodeOfSomeNode() {
        Member stranger = cluster.client("x", "other");
        world.await(2_000, () -> stranger.refusal != null);
        assertThat(stranger.refusal).contains("different application code").contains("jars");

        world.await(100, cluster.client("embedded", "").client::leased);
        cluster.new Member("d", "md", true, "other");
        cluster.settle();
        world.await(100, cluster.client("y", "other").client::leased);
    }

    @Test
    void aClientThatHasOutlivedTheNodesCodeJoinsAgain() {
        Member node = cluster.new Member("d", "md", true, "earlier");
        cluster.settle();
        Member client = cluster.client("x", "earlier");
        cluster.settle();
        node.client.leave(false, node.host::kill);
        client.host.pause();
        world.run(6_000);
        client.host.resume();
        world.await(5_000, () -> !client.expulsions.isEmpty() && client.client.leased());
    }

    @Test
    void cleanExitsWaitForNoLeaseAndAnIdleClientsForNoBarrier() {
        Member client = cluster.client("x", "app");
        cluster.settle();
        long fence = b.view().fenceEpoch();
        client.client.leave(false, client.host::kill);
        assertThat(client.client.leased()).isFalse();
        world.await(10, () -> client.host.dead && b.view().members().size() == 3);
        assertThat(b.view().fenceEpoch()).isEqualTo(fence);

        a.client.leave(false, a.host::kill);
        world.await(50, () -> b.view().stableEpoch() > fence);
        assertThat(a.expulsions).isEmpty();
    }

    @Test
    void shardReportsSurviveTheLossOfTheLeader() {
        Layout layout = (Layout) a.view().shards();
        cluster.leader().kill();
        for (Member member : cluster.members) {
            for (int shard = 0; shard < layout.count(); shard++) {
                member.client.place(
                        Encodings.bytes(new Report(shard, layout.entry(shard).revision(), Report.Kind.WHOLE, 0)));
            }
        }
        world.await(3_000, this::haveAllTermsBegun);
    }

    @Test
    void amongManyMembersAStreamOfShardReportsMakesFewEpochs() {
        for (int i = 0; i < 200; i++) {
            cluster.client("client-" + i, "app");
        }
        cluster.settle();
        Layout layout = (Layout) a.view().shards();
        long before = a.view().epoch();
        for (int shard = 0; shard < layout.count(); shard++) {
            Report report = new Report(shard, layout.entry(shard).revision(), Report.Kind.WHOLE, 0);
            List.of(a, b, c).forEach(node -> node.client.place(Encodings.bytes(report)));
            world.run(20);
        }
        world.await(1_000, this::haveAllTermsBegun);
        assertThat(a.view().epoch() - before).isLessThanOrEqualTo(layout.count() / 4);
    }

    @Test
    void ratesMakeNoEpoch() {
        Layout layout = (Layout) a.view().shards();
        long before = a.view().epoch();
        WriteRate rate = new WriteRate(100, 200);
        for (int shard = 0; shard < layout.count(); shard++) {
            Report report = new Report(shard, layout.entry(shard).revision(), Report.Kind.RATE, 0, rate.packed());
            List.of(a, b, c).forEach(node -> node.client.place(Encodings.bytes(report)));
            world.run(300 / layout.count());
        }
        world.run(1_000);
        assertThat(a.view().epoch()).isEqualTo(before);

        IntList led = layout.shards(entry -> layout.incarnation(entry.primary()) == c.client.self());
        c.host.kill();
        world.await(4_000, () -> a.view().epoch() > before);
        assertThat(led.intStream().mapToObj(((Layout) a.view().shards())::entry))
                .isNotEmpty()
                .allMatch(entry -> entry.rate().equals(rate));
    }

    private boolean haveAllTermsBegun() {
        return ((Layout) a.view().shards()).shards(entry -> !entry.serving()).isEmpty();
    }

    private void assertStableSoonAfterKilling(Member victim, long millis) {
        long old = victim.client.self();
        victim.host.kill();
        world.await(millis, () -> b.view().member(old) == null && b.isStable());
        assertThat(b.view().describeGone(old)).contains("process died");
    }
}
