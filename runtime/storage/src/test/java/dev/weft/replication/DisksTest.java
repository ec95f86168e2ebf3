package dev.weft.replication;

import static dev.weft.replication.Timeline.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.placement.Health;
import dev.weft.placement.Node;
import dev.weft.store.disk.MemoryDisk;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines that are lost, disks that fail, and what an operator then does. */
class DisksTest {
    private Cluster cluster;

    private void start(int nodes, int machines, int shards) {
        cluster = new Cluster(1, nodes, machines, shards);
        cluster.settleAndCheck();
        cluster.time.run(200 * MILLI);
    }

    /** No report of progress reaches the controllers. They then know as little as they do of the last second's. */
    private void startOneShardUnreported() {
        start(3, 3, 1);
        cluster.controllers.hearsProgress = false;
        cluster.time.run(1_000 * MILLI);
    }

    private IntStream shards() {
        return IntStream.range(0, cluster.ledgers.size());
    }

    private void checkContents() {
        cluster.writing = false;
        cluster.await("service", () -> shards().allMatch(shard -> cluster.served(shard) && cluster.allSaved(shard)));
        shards().forEach(shard -> cluster.ledgers.get(shard).checkContents(cluster.primary(shard)));
    }

    private void acceptDataLoss() {
        cluster.controllers.placer.acceptDataLoss();
        cluster.controllers.commit();
    }

    private Health health() {
        return Health.of(cluster.controllers.placer.layout());
    }

    @Test
    void aSaveIsOnTwoMachinesWhereverTheCopiesAre() {
        start(3, 2, 6);
        long other = cluster.nodes.get(1).self();
        cluster.nodes.get(0).stallLinks(other, 1_000 * MILLI);
        cluster.nodes.get(2).stallLinks(other, 1_000 * MILLI);
        cluster.time.run(500 * MILLI);
        for (int lost : new int[] {0, 2}) {
            cluster.crash(lost, 0);
            cluster.restart(lost, new MemoryDisk());
        }
        cluster.settleAndCheck();
    }

    @Test
    void theCopiesOnOneMachineGoOnWhenTheOtherIsLost() {
        start(3, 2, 6);
        cluster.crash(1, MILLI);
        cluster.time.run(100 * MILLI);
        checkContents();
        assertThat(cluster.controllers.placer.whyNotReady()).contains("absent nodes: n1");
    }

    @Test
    void aDiskThatHangsIsNamedAndStopsNoShardWhenTheVotersChange() {
        start(3, 3, 6);
        cluster.writing = false;
        cluster.time.run(1_000 * MILLI);
        cluster.nodes.get(2).stallDisk(200_000 * MILLI);
        cluster.crash(0, MILLI);
        cluster.time.run(2_000 * MILLI);
        cluster.restartTheDead();
        cluster.time.run(20_000 * MILLI);
        cluster.writing = true;
        cluster.time.run(500 * MILLI);
        checkContents();
        assertThat(cluster.controllers.placer.whyNotReady()).contains("disks are full or fail: n2");

        cluster.time.run(200_000 * MILLI);
        cluster.settleAndCheck();
    }

    @Test
    void aFailedDiskIsStillNamedOnceTheOthersHaveMadeUpForIt() {
        start(4, 4, 4);
        cluster.nodes.get(2).stallDisk(500_000 * MILLI);
        cluster.time.run(20_000 * MILLI);
        cluster.await("readiness", cluster.controllers.placer::ready);
        assertThat(health().unfit()).containsExactly("nodes whose disks are full or fail: n2");
    }

    /** Its copy may be the newest, so it is heard for as long as it runs. */
    @Test
    void anAcceptedLossKeepsAVoterWithAFailedDiskUntilThatIsStopped() {
        start(3, 3, 3);
        cluster.nodes.get(2).stallDisk(500_000 * MILLI);
        cluster.time.run(500 * MILLI);
        cluster.writing = false;
        cluster.time.run(1_000 * MILLI);
        List<Map<Ref, String>> kept = shards().mapToObj(this::contents).toList();
        cluster.crash(0, 0);
        cluster.time.run(15_000 * MILLI);
        cluster.ledgers.forEach(ledger -> ledger.waived = true);
        acceptDataLoss();
        cluster.time.run(1_000 * MILLI);
        assertThat(health().served()).isZero();
        assertThat(cluster.controllers.placer.whyNotReady()).contains("disks are full or fail: n2");

        cluster.crash(2, 0);
        cluster.time.run(100 * MILLI);
        acceptDataLoss();
        cluster.await("service", () -> shards().allMatch(cluster::served));
        assertThat(shards().mapToObj(this::contents)).containsExactlyElementsOf(kept);
    }

    /** This holds wherever in the other node's absence the disk is found out. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5_000, 9_000, 9_900, 10_100, 11_000, 15_000})
    void twoSoundDisksOfThreeAreEnoughInAnyOrder(int crashAfterMillis) {
        for (int awayMillis : new int[] {100, 2_000, 15_000}) {
            start(3, 3, 6);
            cluster.writing = false;
            cluster.time.run(1_000 * MILLI);
            FakeNode stalled = cluster.nodes.get(2);
            stalled.stallDisk(500_000 * MILLI);
            // Only one shard lacks anything on that disk, so the others can change their voters.
            FakeNode primary = cluster.primary(0);
            primary.run(() -> cluster.ledgers.getFirst().write(primary, Ref.of("T", "busy"), new byte[1]));
            cluster.time.run(crashAfterMillis * MILLI);
            cluster.crash(0, MILLI);
            cluster.time.run(awayMillis * MILLI);
            cluster.restartTheDead();
            cluster.time.run(30_000 * MILLI);
            cluster.writing = true;
            cluster.time.run(200 * MILLI);
            checkContents();
        }
    }

    @Test
    void anAcceptedLossGoesOnFromTheCopyOfAFormerVoter() {
        start(3, 3, 4);
        cluster.writing = false;
        cluster.time.run(2_000 * MILLI);
        cluster.crash(0, 0);
        cluster.await(
                "dropping it",
                () -> shards().allMatch(shard ->
                        cluster.served(shard) && cluster.voters(shard).size() == 2));
        List<Map<Ref, String>> kept = shards().mapToObj(this::contents).toList();
        cluster.crash(1, 0);
        cluster.crash(2, 0);
        cluster.restart(1, new MemoryDisk());
        cluster.restart(2, new MemoryDisk());
        cluster.time.run(100 * MILLI);
        cluster.restartTheDead();
        cluster.time.run(1_000 * MILLI);
        assertThat(health().served()).isZero();

        cluster.ledgers.forEach(ledger -> ledger.waived = true);
        acceptDataLoss();
        cluster.await("service", cluster::whole);
        assertThat(shards().mapToObj(this::contents))
                .containsExactlyElementsOf(kept)
                .doesNotContain(Map.of());
    }

    private Map<Ref, String> contents(int shard) {
        Shards shards = cluster.primary(shard).shards;
        return shards.refs(shard, new byte[0]).stream()
                .collect(Collectors.toMap(ref -> ref, ref -> HexFormat.of().formatHex(shards.read(shard, ref))));
    }

    @Test
    void theShardsOfALoneSurvivorAreNotServedUntilTheLossIsAccepted() {
        start(3, 3, 6);
        cluster.crash(1, 0);
        cluster.crash(2, 0);
        cluster.time.run(1_000 * MILLI);
        assertThat(health().served()).isZero();

        cluster.ledgers.forEach(ledger -> ledger.waived = true);
        acceptDataLoss();
        cluster.await("service", () -> health().served() == 6 && shards().allMatch(cluster::served));
        cluster.time.run(200 * MILLI);
        cluster.writing = false;
        cluster.await("saving", () -> shards().allMatch(cluster::allSaved));
    }

    /** The third copy lags, so it cannot say where the term ended. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLossOfTwoEmptyDisksIsNoted(boolean thirdRestarts) {
        startOneShardUnreported();
        FakeNode primary = cluster.primary(0);
        FakeNode third = cluster.voters(0).stream()
                .filter(node -> !node.equals(primary))
                .findFirst()
                .orElseThrow();
        primary.stallLinks(third.self(), 5_000 * MILLI);
        cluster.time.run(500 * MILLI);
        int term = cluster.entry(0).term();
        for (int i = 0; i < 3; i++) {
            boolean isThird = cluster.nodes.get(i).equals(third);
            if (!isThird || thirdRestarts) {
                cluster.crash(i, 0);
                cluster.restart(i, isThird ? third.disk : new MemoryDisk());
            }
        }
        cluster.ledgers.getFirst().waived = true;
        cluster.await("service", () -> cluster.entry(0).term() > term && cluster.served(0));
        assertThat(cluster.entry(0).salvagedBefore()).isGreaterThan(term);
        assertThat(cluster.entry(0).lostAt()).isPositive();
    }

    /** Shows the loss in two-old-disks. The cut must be true, since it decides which guests are replayed. */
    @Test
    void twoOldDisksTakeOnlyWhatTheThirdCopyLacks() {
        startOneShardUnreported();
        FakeNode primary = cluster.primary(0);
        FakeNode third = cluster.voters(0).stream()
                .filter(node -> !node.equals(primary))
                .findFirst()
                .orElseThrow();
        List<MemoryDisk> old =
                cluster.nodes.stream().map(node -> node.disk.copy()).toList();
        primary.stallLinks(third.self(), 5_000 * MILLI);
        cluster.time.run(500 * MILLI);
        int term = cluster.entry(0).term();
        long saved = primary.shards.saved(0);
        long held = third.store.copy(0).stamp();
        cluster.await("the third disk", () -> third.store.durable() == third.store.appended());
        for (int i = 0; i < 3; i++) {
            boolean isThird = cluster.nodes.get(i).equals(third);
            cluster.crash(i, 0);
            cluster.restart(i, isThird ? third.disk : old.get(i));
        }
        cluster.ledgers.getFirst().waived = true;
        cluster.await("service", () -> cluster.entry(0).term() > term && cluster.served(0));
        assertThat(cluster.primary(0).shards.cut(0, term))
                .isGreaterThanOrEqualTo(held)
                .isLessThan(saved);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardThatLacksWhatItHasReportedWaitsForAnOperator(boolean areEmpty) {
        start(3, 3, 1);
        FakeNode primary = cluster.primary(0);
        FakeNode third = cluster.voters(0).stream()
                .filter(node -> !node.equals(primary))
                .findFirst()
                .orElseThrow();
        List<MemoryDisk> bad = cluster.nodes.stream()
                .map(node -> node.equals(third) ? node.disk : areEmpty ? new MemoryDisk() : node.disk.copy())
                .toList();
        primary.stallLinks(third.self(), 5_000 * MILLI);
        cluster.time.run(1_000 * MILLI);
        for (int i = 0; i < 3; i++) {
            cluster.crash(i, 0);
            cluster.restart(i, bad.get(i));
        }
        cluster.ledgers.getFirst().waived = true;
        cluster.time.run(15_000 * MILLI);
        assertThat(health().served()).isZero();

        acceptDataLoss();
        cluster.await("service", () -> cluster.served(0));
        assertThat(cluster.entry(0).lostAt()).isPositive();
    }

    @Test
    void aLoneNodeDoesNotServeAnOldDiskWhileItsShardIsBeingCopied() {
        start(1, 1, 1);
        cluster.add("second");
        cluster.nodes.getLast().stallDisk(5_000 * MILLI);
        cluster.await("the move", () -> !cluster.entry(0).still());
        cluster.time.run(200 * MILLI);
        MemoryDisk old = cluster.nodes.getFirst().disk.copy();
        cluster.time.run(1_000 * MILLI);
        cluster.crash(0, 0);
        cluster.restart(0, old);
        assertThat(cluster.time.runUntil(() -> cluster.served(0), 10_000 * MILLI))
                .isFalse();
    }

    /** Shows lone-disk. */
    @Test
    void aLoneNodeDoesNotServeADiskThatLacksOnlyItsLastSave() {
        start(1, 1, 1);
        cluster.writing = false;
        cluster.time.run(1_000 * MILLI);
        FakeNode node = cluster.primary(0);
        MemoryDisk old = node.disk.copy();
        node.run(() -> cluster.ledgers.getFirst().write(node, Ref.of("T", "last"), new byte[1]));
        cluster.await("saving", () -> cluster.allSaved(0));
        cluster.crash(0, 0);
        cluster.restart(0, old);
        assertThat(cluster.time.runUntil(() -> cluster.served(0), 10_000 * MILLI))
                .isFalse();
    }

    @Test
    void aNodeMayHoldWhatItHeldAtItsStart() {
        start(1, 1, 1);
        FakeNode node = cluster.primary(0);
        Ledger ledger = cluster.ledgers.getFirst();
        node.run(() -> ledger.write(node, Ref.of("T", "first"), new byte[1 << 20]));
        node.store.limitMemory(0, 0);
        assertThat(node.store.hasMemoryToSpare()).isTrue();
        node.run(() -> ledger.write(node, Ref.of("T", "second"), new byte[1 << 20]));
        assertThat(node.store.hasMemoryToSpare()).isFalse();
    }

    @Test
    void nodesWithoutRoomForAThirdCopyGoOnWithTwoAndSaySo() {
        start(4, 4, 8);
        cluster.valueBytes = 10_000; // more than the tails hold, so a new copy is sent whole
        cluster.time.run(3_000 * MILLI);
        cluster.nodes.forEach(node -> node.store.limitMemory(0, 0));
        // That limit is a little over what they hold, and the values' sizes drift.
        shards().forEach(shard -> {
            FakeNode primary = cluster.primary(shard);
            primary.run(() -> cluster.ledgers.get(shard).write(primary, Ref.of("T", "ballast"), new byte[30_000]));
            cluster.time.run(300 * MILLI);
        });
        cluster.crash(0, MILLI);
        cluster.time.run(5_000 * MILLI);
        checkContents();
        assertThat(cluster.controllers.placer.layout().nodes()).anyMatch(node -> node.is(Node.Condition.NO_ROOM));
        assertThat(cluster.controllers.placer.whyNotReady()).contains("6 lack a copy", "no memory for more copies");

        cluster.nodes.forEach(node -> node.store.limitMemory(Long.MAX_VALUE, Long.MAX_VALUE));
        cluster.settleAndCheck();
    }
}
