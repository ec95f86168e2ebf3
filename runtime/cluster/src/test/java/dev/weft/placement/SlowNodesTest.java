package dev.weft.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.placement.Fleet.Host;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which nodes are relieved, and which are left alone, in a {@link Fleet}. */
class SlowNodesTest {
    private static final int MINUTE = 60_000;

    private static void assertSavesDoWithoutSlowNodes(Fleet fleet) {
        Layout layout = fleet.placer.layout();
        assertThat(layout.shards(entry -> entry.voters()
                                        .intStream()
                                        .filter(id -> !layout.node(id).slow())
                                        .count()
                                < 2)
                        .toIntArray())
                .as("the shards whose saves need a slow node")
                .isEmpty();
        assertThat(fleet.placer.ready()).isTrue();
    }

    private static void assertNothingHasMoved(Fleet fleet) {
        assertThat(fleet.verdicts).isEmpty();
        assertThat(fleet.handOvers()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"300,600,4500", "100,200,4500", "900,1000,3000", "100,400,12000"})
    void fiveMachinesOfAHundredLoseTheirWorkAndGetItBack(int stop, int period, int millis) {
        Fleet fleet = Fleet.warm(400, 100);
        List<Host> starved = fleet.onMachines(List.of(3, 4, 40, 47, 90)::contains);
        starved.forEach(host -> host.stutter(stop, period));
        fleet.run(millis);
        assertThat(fleet.marked()).isEqualTo(starved);
        assertThat(starved).allMatch(host -> host.led().length == 0);

        fleet.run(MINUTE);
        assertSavesDoWithoutSlowNodes(fleet);
        assertThat(fleet.verdicts).hasSameSizeAs(starved);

        starved.forEach(host -> host.stutter(0, 1));
        fleet.run(30_000);
        assertThat(starved).allMatch(host -> host.led().length == 0);
        fleet.run(40_000);
        assertThat(starved).allMatch(host -> host.led().length >= Fleet.SHARDS_PER_NODE - 1);
        assertThat(fleet.placer.balanced()).isTrue();
    }

    @Test
    void aSlowMachinesWorkGoesToManyOthers() {
        Fleet fleet = Fleet.warm(400, 100);
        List<Host> starved = fleet.onMachines(machine -> machine == 50);
        int[] shards =
                starved.stream().flatMapToInt(host -> IntStream.of(host.led())).toArray();
        starved.forEach(host -> host.stutter(300, 600));
        fleet.run(4_500);
        Layout layout = fleet.placer.layout();
        assertThat(IntStream.of(shards)
                        .mapToObj(shard ->
                                layout.node(layout.entry(shard).primary()).machine())
                        .distinct()
                        .count())
                .isGreaterThanOrEqualTo(12);
    }

    @Test
    void twoNodesOfFiveAreDoneWithout() {
        Fleet fleet = Fleet.warm(5, 5);
        fleet.hosts.get(1).stutter(150, 400);
        fleet.hosts.get(2).stutter(700, 1_000);
        fleet.run(15_000);
        assertThat(fleet.marked()).hasSize(2).allMatch(host -> host.led().length == 0);
        assertSavesDoWithoutSlowNodes(fleet);
    }

    @Test
    void aSlowNodeLeadsAndStoresWhatNoOtherCan() {
        Fleet fleet = Fleet.warm(4, 4);
        Host slow = fleet.hosts.getFirst();
        slow.stutter(300, 600);
        fleet.run(6_000);
        fleet.placer.evicted(fleet.hosts.getLast().incarnation);
        fleet.run(15_000);
        assertThat(fleet.placer.ready()).isTrue();
        assertThat(fleet.placer.layout().loads().getFirst()).isEqualTo(new Layout.Load(32, 0));
    }

    @Test
    void aMarkOutlastsARejoinASnapshotAndItsJudge() {
        Fleet fleet = Fleet.warm(5, 5);
        Host slow = fleet.hosts.get(1);
        slow.stutter(300, 600);
        fleet.run(6_000);
        fleet.join(slow);
        fleet.judge = new SlowNodes();
        fleet.run(MINUTE);
        assertThat(slow.led()).isEmpty();
        Out out = new Out();
        fleet.placer.write(out);
        assertThat(Placer.read(new In(out.toBytes())).layout().node(1).slow()).isTrue();

        slow.stutter(0, 1);
        fleet.run(MINUTE);
        assertThat(fleet.marked()).isEmpty();
    }

    @Test
    void aNodeThatIsSlowOnlyUnderLoadIsTriedEverMoreSeldom() {
        Fleet fleet = Fleet.warm(8, 8);
        Host host = fleet.hosts.get(3);
        host.stutter(300, 600);
        host.stopsOnlyWhileItLeads = true;
        fleet.run(60 * MINUTE);
        assertThat(fleet.verdicts)
                .filteredOn(verdict -> verdict.speed() == Speed.SLOW)
                .hasSizeBetween(9, 11);
    }

    @Test
    void nodesThatAreWellAgainMakeRoomForThoseThatAreSlowNow() {
        Fleet fleet = Fleet.warm(3, 3);
        fleet.hosts.getFirst().stutter(300, 600);
        fleet.run(6_000);
        fleet.hosts.getFirst().stutter(0, 1);
        fleet.hosts.getLast().stutter(300, 600);
        fleet.run(12_000);
        assertThat(fleet.marked()).containsExactly(fleet.hosts.getFirst());
        fleet.run(15_000);
        assertThat(fleet.marked()).containsExactly(fleet.hosts.getLast());
    }

    @Test
    void slownessThatWandersLeavesThePlacementCompact() {
        Fleet fleet = Fleet.warm(400, 100);
        List<Set<Integer>> before = fleet.voters();
        Random random = new Random(1);
        for (int round = 0; round < 40; round++) {
            List<Integer> machines = random.ints(5, 0, 100).boxed().toList();
            fleet.onMachines(machines::contains).forEach(host -> host.stutter(300, 600));
            fleet.run(8_000);
            assertThat(fleet.marked().size()).isLessThanOrEqualTo(100);
            fleet.hosts.forEach(host -> host.stutter(0, 1));
        }
        fleet.run(9 * MINUTE);
        assertThat(fleet.marked()).isEmpty();
        assertThat(fleet.placer.balanced()).isTrue();
        List<Set<Integer>> after = fleet.voters();
        assertThat(IntStream.range(0, after.size())
                        .filter(shard -> !after.get(shard).equals(before.get(shard)))
                        .count())
                .as("of 3,200 shards, those that have other voters")
                .isLessThan(100);
    }

    @Test
    void shortHiccupsNowAndThenAreNoSlowness() {
        Fleet fleet = Fleet.warm(5, 5);
        fleet.hosts.getFirst().stutter(350, 8_000);
        fleet.run(10 * MINUTE);
        assertNothingHasMoved(fleet);
    }

    @ParameterizedTest
    @CsvSource({"40", "100"})
    void nothingMovesIfManyMachinesAreSlow(int machines) {
        Fleet fleet = Fleet.warm(400, 100);
        fleet.onMachines(machine -> machine < machines).forEach(host -> host.stutter(300, 600));
        fleet.run(MINUTE);
        assertNothingHasMoved(fleet);
    }

    @Test
    void aNodeThatIsOnlyALittleWorseThanTheRestStays() {
        Fleet fleet = Fleet.warm(8, 8);
        fleet.hosts.forEach(host -> host.stutter(40, 250));
        fleet.hosts.getFirst().stutter(75, 250);
        fleet.run(MINUTE);
        assertNothingHasMoved(fleet);
    }

    @Test
    void nothingMovesIfTheWholeClusterIsOverloaded() {
        Fleet fleet = Fleet.warm(40, 10);
        IntStream.range(0, fleet.rates.length).forEach(shard -> fleet.rate(shard, 300 + shard % 7 * 10));
        fleet.run(MINUTE);
        assertThat(fleet.backlog()).isGreaterThan(100_000);
        assertNothingHasMoved(fleet);
    }

    /** Callers that wait for their answers all gather at the node that is slowest by a hair. */
    @Test
    void norIfItIsFullAndItsOneQueueIsAtOneNode() {
        Fleet fleet = Fleet.warm(8, 8);
        fleet.hosts.forEach(host -> host.core = 0.2);
        fleet.run(5_000);
        fleet.hosts.getFirst().extraWait = 5_000;
        fleet.run(MINUTE);
        assertNothingHasMoved(fleet);
    }

    @Test
    void norIfOneNodeOfAFullClusterWaitsLongerForItsCore() {
        Fleet fleet = Fleet.warm(8, 8);
        fleet.hosts.forEach(host -> host.core = 0.22);
        fleet.hosts.getFirst().core = 0.21;
        fleet.hosts.getFirst().stutter(45, 250);
        fleet.hosts.getFirst().waitsForItsCore = true;
        fleet.run(MINUTE);
        assertNothingHasMoved(fleet);

        fleet.hosts.getFirst().stutter(300, 600);
        fleet.run(8_000);
        assertThat(fleet.marked()).containsExactly(fleet.hosts.getFirst());
    }

    @Test
    void aColdNodeMayStallForLongerOnFullCores() {
        Fleet fleet = new Fleet(8, 8);
        fleet.hosts.forEach(host -> host.core = 0.2);
        fleet.hosts.getFirst().stutter(300, 600);
        fleet.run(28_000);
        assertNothingHasMoved(fleet);
        fleet.run(8_000);
        assertThat(fleet.marked()).containsExactly(fleet.hosts.getFirst());
    }

    @Test
    void aColdNodeMayLag() {
        Fleet fleet = new Fleet(8, 8);
        fleet.hosts.getFirst().extraWait = 2_000;
        fleet.run(15_000);
        assertNothingHasMoved(fleet);
    }

    @Test
    void aNodeMayLagForAWhileAfterAnotherIsLost() {
        Fleet fleet = Fleet.warm(8, 8);
        fleet.placer.evicted(fleet.hosts.getLast().incarnation);
        fleet.hosts.getFirst().extraWait = 2_000;
        fleet.run(12_000);
        assertThat(fleet.verdicts).isEmpty();
        fleet.run(5_000);
        assertThat(fleet.marked()).containsExactly(fleet.hosts.getFirst());
    }

    @Test
    void aNodeThatOtherProcessesStarveIsSlow() {
        Fleet fleet = Fleet.warm(8, 8);
        Host host = fleet.hosts.get(2);
        host.core = 0.1;
        fleet.run(6_000);
        assertThat(host.speed()).isEqualTo(Speed.SLOW);
        assertThat(host.led()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"40,1,disk", "2,80,network"})
    void aNodeWithASlowDiskOrNetworkLeadsNothingUntilThatIsMended(int commit, int roundTrip, String why) {
        Fleet fleet = Fleet.warm(8, 8);
        Host host = fleet.hosts.get(2);
        host.commit = commit;
        host.roundTrip = roundTrip;
        fleet.run(6_000);
        assertThat(host.led()).isEmpty();
        fleet.run(5 * MINUTE);
        assertThat(fleet.verdicts)
                .singleElement()
                .matches(verdict -> verdict.why().contains(why));

        host.commit = 2;
        host.roundTrip = 1;
        fleet.run(MINUTE);
        assertThat(host.led()).hasSizeGreaterThanOrEqualTo(Fleet.SHARDS_PER_NODE - 1);
    }

    @Test
    void disksAndNetworksThatAreAllSlowAreNoNodesFault() {
        Fleet fleet = Fleet.warm(8, 8);
        for (Host host : fleet.hosts) {
            host.commit = host.id == 0 ? 100 : 20;
            host.roundTrip = host.id == 1 ? 200 : 60;
        }
        fleet.run(MINUTE);
        assertNothingHasMoved(fleet);
    }

    @Test
    void aDiskIsComparedOnlyWithThoseThatAreInUse() {
        Fleet fleet = Fleet.warm(20, 20);
        fleet.hosts.forEach(host -> host.commit = host.id < 3 ? 100 : 0);
        fleet.run(MINUTE);
        assertNothingHasMoved(fleet);
    }

    @Test
    void aDiskMayBeSlowForAFewSecondsNowAndThen() {
        Fleet fleet = Fleet.warm(8, 8);
        for (int round = 0; round < 20; round++) {
            fleet.hosts.getFirst().commit = 200;
            fleet.run(3_000);
            fleet.hosts.getFirst().commit = 2;
            fleet.run(5_000);
        }
        assertNothingHasMoved(fleet);
    }

    @Test
    void aHotNodeThatKeepsUpIsLeftAlone() {
        Fleet fleet = Fleet.warm(8, 8);
        fleet.rates[0] = Fleet.CORE * 7 / 10;
        fleet.run(MINUTE);
        assertNothingHasMoved(fleet);
    }

    @Test
    void aNodeThatFallsBehindKeepsItsHotShardAndOthersMakeWay() {
        Fleet fleet = Fleet.warm(8, 8);
        Host host = fleet.hosts.get(2);
        int hot = host.led()[3];
        IntStream.of(host.led()).forEach(shard -> fleet.rate(shard, 3 * Fleet.USUAL_RATE));
        fleet.rates[hot] = Fleet.CORE * 7 / 10; // the map has not heard of that yet
        fleet.run(30_000);
        assertThat(host.speed()).isEqualTo(Speed.BEHIND);
        assertThat(host.led()).contains(hot).hasSizeBetween(2, 4);
        assertThat(fleet.backlog()).isLessThan(200);
    }

    @Test
    void idleShardsMakeWayForNobody() {
        Fleet fleet = Fleet.warm(8, 8);
        IntStream.range(0, fleet.rates.length).forEach(shard -> fleet.rate(shard, 0));
        fleet.rate(0, 2 * Fleet.CORE);
        fleet.run(MINUTE);
        assertThat(fleet.marked()).singleElement().matches(host -> host.speed() == Speed.BEHIND);
        assertThat(fleet.handOvers()).isZero();
    }

    @Test
    void aHotShardLeavesAWeakMachine() {
        Fleet fleet = Fleet.warm(400, 100);
        Host host = fleet.hosts.get(17);
        host.core = 0.45;
        fleet.rate(host.led()[0], Fleet.CORE * 6 / 10);
        fleet.run(25_000);
        assertThat(fleet.marked()).containsExactly(host);
        assertThat(fleet.backlog()).isLessThan(1_000);
    }

    @Test
    void aShardThatIsTooHotForAnyNodeDoesNotWander() {
        Fleet fleet = Fleet.warm(40, 10);
        fleet.hosts.forEach(host -> host.core = 0.5);
        fleet.rate(0, Fleet.CORE);
        fleet.run(7 * MINUTE);
        assertThat(fleet.handOvers[0]).isEqualTo(1);
    }

    @Test
    void fourThousandNodesShareAVerdictASecond() {
        Fleet fleet = Fleet.warm(4_000, 1_000);
        for (int machine = 0; machine < 40; machine++) {
            int starved = 23 * machine;
            fleet.onMachines(each -> each == starved).forEach(host -> host.stutter(300, 600));
            fleet.run(Fleet.STEP);
        }
        fleet.run(5_000);
        assertThat(fleet.marked()).hasSize(160);
        assertThat(fleet.epochsOfVerdicts).isLessThanOrEqualTo(12);
    }
}
