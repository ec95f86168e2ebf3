package dev.weft.controller.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.controller.lease.FakeCluster.Member;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.membership.protocol.Encodings;
import dev.weft.membership.protocol.ToController.Ask.Verb;
import dev.weft.model.Round;
import dev.weft.model.ThreadId;
import dev.weft.placement.Entry;
import dev.weft.placement.Layout;
import dev.weft.placement.Node;
import dev.weft.placement.Report;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clearing and horizons as members see them, with nodes that hold no records. All times are on the fake clock. */
class ClearingTest {
    private final FakeCluster cluster = new FakeCluster(1, 3, 5);
    private final World world = cluster.world;

    /** No primary reads these logs. */
    private final IntList unread = new IntArrayList();

    private final List<Primary> nodes =
            IntStream.range(0, 5).mapToObj(Primary::new).toList();
    private final Primary a = nodes.get(0);
    private final Primary b = nodes.get(1);
    private final Primary victim = nodes.get(4);

    /** Says of its shards at once whatever the test lets it. */
    private final class Primary implements Membership.Listener {
        final Member member;
        final Membership client;
        final IntList owed = new IntArrayList();
        boolean rescues = true;

        Primary(int number) {
            member = cluster.node("n" + number, "m" + number);
            client = member.client;
            client.listen(this);
            client.claimFrom(() -> led().intStream()
                    .filter(shard -> !layout().isClosed(shard))
                    .boxed()
                    .flatMapToLong(shard -> LongStream.of(shard, client.round()))
                    .toArray());
        }

        Layout layout() {
            return (Layout) client.view().shards();
        }

        IntList led() {
            return layout().shards(entry -> layout().incarnation(entry.primary()) == client.self());
        }

        void tell(int shard, Report.Kind kind) {
            client.place(Encodings.bytes(new Report(shard, layout().entry(shard).revision(), kind, Node.NONE)));
        }

        void report() {
            IntList read = new IntArrayList();
            for (int shard : led()) {
                if (!unread.contains(shard)) {
                    read.addAll(IntList.of(shard, layout().generation(shard)));
                    if (!layout().entry(shard).serving()) {
                        tell(shard, Report.Kind.SERVING);
                    } else if (layout().entry(shard).target().size() == 2) {
                        // A lost voter is dropped, but no new copy is ever made.
                        tell(shard, Report.Kind.MOVE_READY);
                    }
                }
            }
            if (rescues) {
                client.rescued(client.view().nodeFence(), owed, read);
            }
        }

        @Override
        public void joined() {
            report();
        }

        @Override
        public void viewChanged(View before, View now) {
            report();
        }
    }

    @BeforeEach
    void open() {
        cluster.settle();
        world.run(2_000);
        assertThat(closed()).isEmpty();
    }

    private List<Integer> closed() {
        List<Integer> closed = a.layout().shards(Entry::closed);
        assertThat(a.layout().isAnyClosed()).isEqualTo(!closed.isEmpty());
        return closed;
    }

    private List<Integer> warnedOf() {
        return cluster.status().shardsThatMayLackWrites();
    }

    private String whyNotReady() {
        return String.join("; ", cluster.leadersStatus().whyNotReady());
    }

    private void kill(Primary node) {
        long incarnation = node.client.self();
        node.member.host.kill();
        world.await(4_000, () -> a.client.view().member(incarnation) == null);
    }

    private void reportAgain() {
        nodes.forEach(node -> node.member.host.execute(node::report));
    }

    @Test
    void aFailoverIsClearedWithoutWaitingForATick() {
        List<Integer> lost = victim.led();
        kill(victim);

        assertThat(closed()).isEqualTo(lost);
        world.await(40, () -> closed().isEmpty());
        assertThat(warnedOf()).isEmpty();
    }

    @Test
    void theBarrierAndTheClearingShareAnEpochIfALogIsReadAMomentLater() {
        unread.add(victim.led().getInt(0));
        kill(victim);
        world.run(30);
        unread.clear();
        reportAgain();

        world.await(40, () -> closed().isEmpty());
        assertThat(a.member.isStable()).isTrue();
        assertThat(a.client.view().epoch()).isEqualTo(a.client.view().nodeFence() + 1);
    }

    @Test
    void theBarrierWaitsOnlyBrieflyForTheClearing() {
        unread.add(victim.led().getInt(0));
        kill(victim);

        world.await(130, a.member::isStable);
    }

    @Test
    void aShardWaitsForWhatItIsOwed() {
        int shard = victim.led().getInt(0);
        b.owed.add(shard);
        kill(victim);
        world.run(2_000);
        assertThat(closed()).containsExactly(shard);
        assertThat(whyNotReady()).contains("last writes: n1");

        b.owed.clear();
        reportAgain();
        world.await(40, () -> closed().isEmpty());
    }

    @Test
    void aReportOfAnOlderFenceDoesNotCount() {
        int shard = victim.led().getInt(0);
        Primary debtor = nodes.stream()
                .filter(node -> node != a
                        && a.layout()
                                .entry(shard)
                                .voters()
                                .intStream()
                                .noneMatch(voter -> a.layout().incarnation(voter) == node.client.self()))
                .findFirst()
                .orElseThrow();
        debtor.owed.add(shard);
        kill(victim);
        world.run(1_000);

        // The joiner leads nothing, and may have got a record from the debtor since its report.
        Primary joiner = new Primary(5);
        cluster.settle();
        joiner.rescues = false;
        kill(debtor);
        world.run(2_000);
        assertThat(closed()).contains(shard);
        assertThat(whyNotReady()).contains("last writes: n5");
    }

    @Test
    void anUnreadLogHoldsUpTheShardsThatFailedWithItAndNoLaterOne() {
        List<Integer> lost = victim.led();
        unread.add((int) lost.getFirst());
        kill(victim);
        world.run(2_000);
        assertThat(closed()).isEqualTo(lost);
        assertThat(whyNotReady())
                .contains("machine m4 (n4)", "`weft accept-data-loss --yes`", "loses nothing")
                .contains("last writes: " + lost.getFirst());

        IntList later = new IntArrayList(b.led());
        later.removeAll(lost);
        a.member.ask(Verb.EVICT, Long.toString(b.client.self()));
        world.await(1_000, () -> closed().containsAll(later));
        world.await(2_000, () -> closed().equals(lost));
    }

    @Test
    void aLogThatWasBrokenOffOneEpochAfterTheClaimIsNotSkipped() {
        List<Integer> lost = victim.led();
        long claimed = victim.client.view().epoch();
        unread.add((int) lost.getFirst());
        kill(victim);

        assertThat(a.layout().entry(lost.getFirst()).fence()).isEqualTo(claimed + 1);
        world.run(1_000);
        assertThat(closed()).isEqualTo(lost);
    }

    @Test
    void aLogThatTheMapShowsAsStartedIsUnreadUntilAReportSaysOtherwise() {
        List<Integer> lost = victim.led();
        int log = lost.getFirst();
        unread.add(log);
        kill(victim);
        world.run(100);
        nodes.forEach(node -> node.member.host.execute(() -> node.tell(log, Report.Kind.SERVING)));
        world.run(1_000);

        assertThat(a.layout().entry(log).serving()).isTrue();
        assertThat(closed()).isEqualTo(lost);
    }

    @Test
    void aNewLeaderHearsTheReportsAgain() {
        int shard = victim.led().getInt(0);
        b.owed.add(shard);
        kill(victim);
        world.run(1_000);

        cluster.leader().kill();
        b.owed.clear();
        reportAgain();
        world.await(3_000, () -> closed().isEmpty());
    }

    @Test
    void aLossNamesTheShardsThatFailedWithTheLogAndSalvagesOnlyThatLog() {
        List<Integer> lost = victim.led();
        unread.add((int) lost.getFirst());
        kill(victim);
        world.run(1_000);

        a.member.ask(Verb.ACCEPT_DATA_LOSS, Long.toString(a.client.view().fenceEpoch()));
        unread.clear();
        world.run(3_000);
        assertThat(closed()).isEmpty();
        assertThat(a.layout().shards(entry -> entry.salvagedBefore() > 0).toIntArray())
                .containsExactly(lost.getFirst());
        assertThat(warnedOf()).isEqualTo(lost);

        // A restart forgets all claims, but by now no shard can need the lost log.
        long epoch = a.client.view().epoch();
        IntStream.range(0, 3).forEach(cluster::restartController);
        world.await(20_000, () -> a.client.view().epoch() > epoch && closed().isEmpty());
        cluster.settle();
        assertThat(warnedOf()).isEqualTo(lost);

        b.member.ask(Verb.ACCEPT_DATA_LOSS, Long.toString(b.client.view().fenceEpoch()));
        world.await(1_000, () -> warnedOf().isEmpty());
    }

    @Test
    void theEndOfAClientOrAThreadIsNoNodeFenceAndASilentClientHoldsUpNothing() {
        Member gone = cluster.client("gone", "app");
        Member silent = cluster.client("silent", "app");
        cluster.settle();
        View before = a.client.view();
        gone.host.kill();
        a.member.condemn(new ThreadId(a.client.self(), 1));
        cluster.settle();
        assertThat(a.client.view().fenceEpoch()).isGreaterThan(before.fenceEpoch());
        assertThat(a.client.view().nodeFence()).isEqualTo(before.nodeFence());

        silent.reports = false;
        kill(victim);
        world.await(40, () -> closed().isEmpty());
    }

    @Test
    void theHorizonPassesEveryRoundSoonAndCostsNoEpoch() {
        long round = a.client.round();
        world.await(1_800, () -> b.client.horizon().hasPassed(0, round));

        assertThat(b.client.horizon().excepted().toIntArray()).isEmpty();
        assertThat(a.client.view().epoch()).isEqualTo(Round.epoch(round));
    }

    @Test
    void theHorizonGoesOnWithoutAClosedShard() {
        int shard = victim.led().getInt(0);
        int open = a.led().getInt(0);
        long unclaimed = victim.client.round();
        b.owed.add(shard);
        kill(victim);
        long later = a.client.round();

        world.await(3_000, () -> a.client.horizon().hasPassed(open, later));
        assertThat(a.client.horizon().hasPassed(shard, unclaimed)).isFalse();

        b.owed.clear();
        reportAgain();
        world.await(2_000, () -> a.client.horizon().hasPassed(shard, later));
    }

    @Test
    void aControllerThatCannotHearOneNodeHoldsBackNoHorizon() {
        world.separate(cluster.leader(), victim.member.host);
        world.run(5_000);
        long round = a.client.round();

        world.await(2_000, () -> a.client.horizon().hasPassed(victim.led().getInt(0), round));
    }
}
