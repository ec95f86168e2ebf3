package dev.weft.replication;

import static dev.weft.replication.Timeline.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.link.Links;
import dev.weft.model.Ref;
import dev.weft.placement.Entry;
import dev.weft.placement.Layout;
import dev.weft.placement.Node;
import dev.weft.store.disk.MemoryDisk;
import dev.weft.wire.Bytes;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One fault at a time. The {@link Ledger} checks every answer on the way. */
class ScenariosTest {
    private static Cluster running(int nodes, int shards) {
        Cluster cluster = new Cluster(1, nodes, nodes, shards);
        cluster.settleAndCheck();
        cluster.time.run(200 * MILLI);
        return cluster;
    }

    private static int primary(Cluster cluster) {
        return cluster.index(cluster.entry(0).primary());
    }

    private static int backup(Cluster cluster, int which) {
        Entry entry = cluster.entry(0);
        return cluster.index(
                entry.voters().intStream().filter(id -> id != entry.primary()).toArray()[which]);
    }

    private static long bulkBytes(Cluster cluster) {
        return cluster.nodes.stream().mapToLong(node -> node.bulkBytes).sum();
    }

    @Test
    void aBackupIsReplacedWithinTheTerm() {
        Cluster cluster = running(4, 1);
        Entry before = cluster.entry(0);
        cluster.crash(backup(cluster, 0), 10 * MILLI);
        cluster.settleAndCheck();
        assertThat(cluster.entry(0).voters().size()).isEqualTo(3);
        assertThat(cluster.entry(0).term()).isEqualTo(before.term());
        assertThat(cluster.entry(0).generation()).isEqualTo(before.generation());
    }

    @Test
    void aHugeValueReachesTheBackupsWithoutAFullCopy() {
        Cluster cluster = running(3, 1);
        byte[] value = new byte[Bytes.HUGE + 1];
        cluster.time.random.nextBytes(value);
        FakeNode first = cluster.primary(0);
        first.run(() -> cluster.ledgers.get(0).write(first, Ref.of("T", "huge"), value));
        cluster.settleAndCheck();
        assertThat(bulkBytes(cluster)).isZero();
        cluster.crash(primary(cluster), MILLI);
        cluster.await("failover", () -> cluster.served(0));
        assertThat(cluster.primary(0).shards.read(0, Ref.of("T", "huge"))).isEqualTo(value);
    }

    @Test
    void aPrimaryThatLosesBothBackupsBuildsNewOnes() {
        Cluster cluster = running(5, 1);
        int term = cluster.entry(0).term();
        cluster.crash(backup(cluster, 0), MILLI);
        cluster.crash(backup(cluster, 1), MILLI);
        cluster.settleAndCheck();
        assertThat(cluster.entry(0).term()).isEqualTo(term);
    }

    @Test
    void failoverCatchesALaggingCopyUpWithoutAFullCopy() {
        for (int lagging = 0; lagging < 2; lagging++) {
            Cluster cluster = running(3, 1);
            int generation = cluster.entry(0).generation();
            cluster.primary(0)
                    .stallLinks(cluster.nodes.get(backup(cluster, lagging)).self(), 10_000 * MILLI);
            cluster.time.run(300 * MILLI);
            cluster.crash(primary(cluster), MILLI);
            cluster.await("failover", () -> cluster.served(0));
            assertThat(cluster.entry(0).generation()).isEqualTo(generation + 1);
            assertThat(bulkBytes(cluster)).isZero();
        }
    }

    @Test
    void aNewNodeTakesItsShareWithoutBreakingService() {
        Cluster cluster = running(4, 20);
        cluster.add("new");
        cluster.settleAndCheck();
        assertThat(cluster.controllers.placer.layout().loads()).containsOnly(new Layout.Load(12, 4));
        assertThat(IntStream.range(0, 20).map(shard -> cluster.entry(shard).generation()))
                .containsOnly(0);
        assertThat(cluster.ledgers.stream().mapToInt(ledger -> ledger.handOvers).sum())
                .isGreaterThanOrEqualTo(4);
    }

    @Test
    void aCopyRestsWhileEitherEndIsShortOfCores() {
        for (int busy = -1; busy < 2; busy++) {
            Cluster cluster = running(2, 1);
            cluster.time.steady = true;
            FakeNode primary = cluster.primary(0);
            byte[] value = new byte[3 << 20];
            primary.run(() -> cluster.ledgers.getFirst().write(primary, Ref.of("T", "large"), value));
            cluster.settleAndCheck();
            cluster.add("new");
            primary.overloaded = busy == 0;
            cluster.nodes.getLast().overloaded = busy == 1;
            cluster.await("the first chunk", () -> bulkBytes(cluster) > 0);
            assertThat(cluster.time.runUntil(() -> bulkBytes(cluster) > value.length, 300 * MILLI))
                    .isEqualTo(busy < 0);
            cluster.settleAndCheck();
        }
    }

    @Test
    void aDrainedNodeKeepsNothing() {
        Cluster cluster = running(4, 12);
        cluster.controllers.placer.drain("n2", true);
        cluster.controllers.commit();
        cluster.settleAndCheck();
        assertThat(cluster.controllers.placer.drained("n2")).isTrue();
        cluster.await("dropping", () -> cluster.nodes.get(2).store.shards().length == 0);
        assertThat(IntStream.range(0, 12).map(shard -> cluster.entry(shard).generation()))
                .containsOnly(0);
    }

    @Test
    void aLeavingVoterSavesNothingAloneOnceItsMoveIsReported() {
        Cluster cluster = running(4, 1);
        FakeNode primary = cluster.primary(0);
        FakeNode leaving = cluster.nodes.get(backup(cluster, 0));
        primary.stallLinks(FakeNode.CONTROLLERS, 1_000 * MILLI);
        cluster.controllers.placer.drain(leaving.name, true);
        cluster.controllers.commit();
        cluster.time.run(500 * MILLI);
        cluster.nodes.stream()
                .filter(node -> !node.equals(leaving))
                .forEach(node -> primary.stallLinks(node.self(), 10_000 * MILLI));
        cluster.await("the move", () -> cluster.controllers.placer.drained(leaving.name));
        cluster.crash(primary(cluster), 0);
        cluster.await("failover", () -> cluster.served(0));
        cluster.ledgers.getFirst().checkContents(cluster.primary(0));
    }

    @Test
    void aHandOverThatHangsRaisesTheGeneration() {
        Cluster cluster = running(3, 1);
        FakeNode outgoingPrimary = cluster.primary(0);
        cluster.controllers.placer.drain(outgoingPrimary.name, true);
        cluster.controllers.commit();
        cluster.await("the hand-over", () -> cluster.entry(0).outgoingPrimary() != Node.NONE);
        outgoingPrimary.stallLinks(cluster.primary(0).self(), 8_000 * MILLI);
        assertThat(cluster.time.runUntil(() -> cluster.served(0), 4_000 * MILLI))
                .isTrue();
        assertThat(cluster.entry(0).generation()).isEqualTo(1);
        cluster.settleAndCheck();
    }

    @Test
    void aStalledDiskNeitherStopsSavesNorFillsMemory() {
        for (boolean ofPrimary : new boolean[] {true, false}) {
            Cluster cluster = running(3, 1);
            cluster.valueBytes = 1000;
            FakeNode stalled = cluster.nodes.get(ofPrimary ? primary(cluster) : backup(cluster, 0));
            stalled.stallDisk(8_000 * MILLI);
            cluster.time.run(3_000 * MILLI);
            assertThat(stalled.store.full()).isTrue();
            long appended = stalled.store.appended();
            long written = cluster.primary(0).shards.written(0);
            cluster.time.run(3_000 * MILLI);
            Shards shards = cluster.primary(0).shards;
            assertThat(shards.saved(0)).isGreaterThan(written + 1000);
            assertThat(stalled.store.appended() - appended).isLessThan(2000);
            assertThat(cluster.entry(0).generation()).isZero();
            cluster.settleAndCheck();
        }
    }

    @Test
    void aPausedBackupIsSentABoundedAmount() {
        Cluster cluster = running(3, 1);
        cluster.valueBytes = 20_000;
        FakeNode primary = cluster.primary(0);
        long paused = cluster.nodes.get(backup(cluster, 0)).self();
        primary.stallLinks(paused, 50_000 * MILLI);
        cluster.await("a backlog", () -> primary.backlog(paused, Links.Lane.REPLICATION) > 16 << 20);
        cluster.time.run(2_000 * MILLI);
        assertThat(primary.backlog(paused, Links.Lane.REPLICATION)).isLessThan(17 << 20);
        cluster.writing = false;
        cluster.await("a full copy", () -> bulkBytes(cluster) > 0);
        cluster.settleAndCheck();
    }

    @Test
    void anOldDiskDoesNotStandInForTheCopyThatHadTheWrites() {
        Cluster cluster = running(3, 1);
        int first = primary(cluster);
        int forgetful = backup(cluster, 0);
        MemoryDisk old = cluster.nodes.get(forgetful).disk.copy();
        cluster.primary(0).stallLinks(cluster.nodes.get(backup(cluster, 1)).self(), 10_000 * MILLI);
        cluster.time.run(300 * MILLI);
        cluster.crash(first, 0);
        cluster.crash(forgetful, 0);
        cluster.restart(forgetful, old);
        assertThat(cluster.time.runUntil(() -> cluster.served(0), 5_000 * MILLI))
                .isFalse();
        cluster.restartTheDead();
        cluster.settleAndCheck();
    }

    @Test
    void aLoneNodeDoesNotServeAnOldDisk() {
        Cluster cluster = running(1, 1);
        MemoryDisk old = cluster.nodes.getFirst().disk.copy();
        cluster.time.run(300 * MILLI);
        MemoryDisk right = cluster.nodes.getFirst().disk;
        cluster.crash(0, 0);
        cluster.restart(0, old);
        assertThat(cluster.time.runUntil(() -> cluster.served(0), 5_000 * MILLI))
                .isFalse();
        cluster.crash(0, 0);
        cluster.restart(0, right);
        cluster.settleAndCheck();
    }

    @Test
    void oneOfTwoNodesCatchesUpFromAnOldDisk() {
        for (int forgetful = 0; forgetful < 2; forgetful++) {
            Cluster cluster = running(2, 1);
            MemoryDisk old = cluster.nodes.get(forgetful).disk.copy();
            cluster.time.run(300 * MILLI);
            cluster.crash(0, 0);
            cluster.crash(1, 0);
            cluster.restart(forgetful, old);
            assertThat(cluster.time.runUntil(() -> cluster.served(0), 5_000 * MILLI))
                    .isFalse();
            cluster.restartTheDead();
            cluster.settleAndCheck();
        }
    }

    @Test
    void aPowerCutDoesNotWaitForANodeThatDiedEarlier() {
        Cluster cluster = running(3, 1);
        int gone = backup(cluster, 0);
        cluster.crash(gone, 0);
        cluster.await("dropping the voter", () -> cluster.entry(0).voters().size() == 2);
        for (int i = 0; i < 3; i++) {
            if (i != gone) {
                cluster.crash(i, 0);
                cluster.restart(i, cluster.nodes.get(i).disk);
            }
        }
        cluster.await("recovery", () -> cluster.served(0));
        cluster.ledgers.getFirst().checkContents(cluster.primary(0));
    }

    @Test
    void controllersWithEmptyDisksFindShardsThatHaveMoved() {
        for (long seed = 0; seed < 20; seed++) {
            Cluster cluster = new Cluster(seed, 3, 3, 4);
            cluster.settleAndCheck();
            for (int i = 0; i < 3; i++) {
                cluster.add("other" + i);
                cluster.controllers.placer.drain("n" + i, true);
            }
            cluster.settleAndCheck();
            cluster.nodes.forEach(FakeNode::crash);
            cluster.controllers.restart(null);
            IntStream.range(0, 3).forEach(i -> cluster.restart(i, cluster.nodes.get(i).disk));
            assertThat(cluster.time.runUntil(() -> cluster.served(0), 1_000 * MILLI))
                    .isFalse();
            cluster.restartTheDead();
            cluster.settleAndCheck();
        }
    }

    @Test
    void aShardThatLostEveryCopyWaitsForTheOperator() {
        Cluster cluster = running(3, 2);
        for (int i = 0; i < 3; i++) {
            cluster.crash(i, 0);
            cluster.restart(i, new MemoryDisk());
        }
        assertThat(cluster.time.runUntil(() -> cluster.served(0), 5_000 * MILLI))
                .isFalse();
        cluster.ledgers.forEach(ledger -> ledger.waived = true);
        cluster.writing = false;
        assertThat(cluster.controllers.placer.acceptDataLoss()).isEqualTo(2);
        cluster.controllers.commit();
        cluster.await("service", () -> cluster.whole() && cluster.served(0));
        assertThat(cluster.primary(0).shards.refs(0, new byte[0])).isEmpty();
    }
}
