package dev.weft.replication;

import static dev.weft.replication.Timeline.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Horizon;
import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.store.disk.MemoryDisk;
import dev.weft.store.log.Rig;
import dev.weft.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which guests a log keeps, and which it replays as its shard opens. */
class GuestsTest {
    private static final Ref A = Ref.of("T", "a");
    private static final Ref B = Ref.of("T", "b");

    private final Cluster cluster = new Cluster(1, 3, 3, 1);
    private final Ledger ledger = cluster.ledgers.getFirst();

    GuestsTest() {
        cluster.settleAndCheck();
        cluster.writing = false;
        ledger.waived = true;
        write(A, value(1));
        write(B, value(1));
        cluster.time.run(2_000 * MILLI);
    }

    /** These are so alike that each write is a patch. */
    private static byte[] value(int number) {
        byte[] value = new byte[5_000];
        value[4_500 + number] = 1;
        return value;
    }

    private byte[] write(Ref ref, byte[] value) {
        FakeNode primary = cluster.primary(0);
        List<byte[]> record = new ArrayList<>();
        primary.run(() -> record.add(ledger.write(primary, ref, value)));
        return record.getFirst();
    }

    /** The primary dies with all that it has not flushed, and the next one's log is given those records. */
    private void failOver(byte[]... rescued) {
        cluster.controllers.clears = false;
        int first = cluster.nodes.indexOf(cluster.primary(0));
        cluster.crash(first, 0);
        cluster.time.run(1_000 * MILLI);
        cluster.restart(first, new MemoryDisk());
        keep(rescued);
    }

    private void keep(byte[]... records) {
        FakeNode primary = cluster.primary(0);
        for (byte[] record : records) {
            primary.run(() -> primary.shards.keep(0, record, record.length, 0));
        }
        cluster.time.run(2_000 * MILLI);
    }

    private void assertOpensWith(byte[] a, byte[] b) {
        assertThat(cluster.served(0)).isFalse();
        cluster.controllers.clears = true;
        cluster.await("opening", () -> cluster.served(0) && cluster.whole());
        cluster.time.run(2_000 * MILLI);
        for (FakeNode voter : cluster.voters(0)) {
            assertThat(Arrays.mismatch(voter.store.copy(0).read(A), a)).isEqualTo(-1);
            assertThat(Arrays.mismatch(voter.store.copy(0).read(B), b)).isEqualTo(-1);
        }
    }

    @Test
    void lostRecordsAreReplayedOnceAndInTheirOrder() {
        byte[] second = write(A, value(2));
        byte[] third = write(A, value(3));
        failOver(third, second, third);
        assertOpensWith(value(3), value(1));
    }

    @Test
    void aRecordThatTheLogHasIsNotReplayed() {
        byte[] saved = write(A, value(2));
        write(A, value(3));
        cluster.time.run(2_000 * MILLI);
        failOver(saved);
        assertOpensWith(value(3), value(1));
    }

    @Test
    void aRecordIsNotReplayedByTheNextOpeningToo() {
        failOver(write(A, value(2)));
        assertOpensWith(value(2), value(1));
        write(A, value(3));
        cluster.time.run(2_000 * MILLI);
        failOver();
        assertOpensWith(value(3), value(1));
    }

    @Test
    void aRecordWithoutItsPredecessorIsGivenUp() {
        write(A, value(2));
        failOver(write(A, value(3)), write(A, value(4)), write(B, value(2)));
        assertOpensWith(value(1), value(2));
    }

    /** Such a record fits any version, so only the opening's own rules keep it out. */
    @Test
    void aWholeValueIsReplayedNeitherWithoutItsPredecessorNorTwice() {
        byte[] replayed = Rig.bytes(cluster.time.random, 100);
        write(A, Rig.bytes(cluster.time.random, 101));
        failOver(write(A, Rig.bytes(cluster.time.random, 102)), write(B, replayed));
        assertOpensWith(value(1), replayed);
        write(B, value(3));
        cluster.time.run(2_000 * MILLI);

        failOver();

        assertOpensWith(value(1), value(3));
    }

    /** The last record comes after a saved one of another key. That one is rescued, and its own key's is not. */
    @Test
    void afterAnAcceptedLossTheGuestsThatFitAreReplayed() {
        List<MemoryDisk> old = disks();
        write(A, value(2));
        byte[] other = write(B, value(2));
        cluster.time.run(2_000 * MILLI);
        byte[] last = write(A, value(3));
        failOver();
        acceptLoss(old);
        keep(other, last);
        assertOpensWith(value(1), value(2));
    }

    /** The record comes straight after its term's start, and the log lacks the end of the term before. */
    @Test
    void aRecordOfATermThatTheLogNeverSawIsGivenUp() {
        List<MemoryDisk> old = disks();
        write(A, value(2));
        handOver();
        byte[] record = write(A, value(3));
        acceptLoss(old);
        keep(record);
        assertOpensWith(value(1), value(1));
    }

    private List<MemoryDisk> disks() {
        return cluster.nodes.stream().map(node -> node.disk.copy()).toList();
    }

    private void acceptLoss(List<MemoryDisk> disks) {
        cluster.controllers.clears = false;
        for (int i = 0; i < disks.size(); i++) {
            cluster.crash(i, 0);
            cluster.restart(i, disks.get(i));
        }
        cluster.time.run(1_000 * MILLI);
        assertThat(cluster.controllers.placer.acceptDataLoss()).isEqualTo(1);
        cluster.controllers.commit();
        cluster.time.run(1_000 * MILLI);
    }

    private void handOver() {
        FakeNode giver = cluster.primary(0);
        int generation = cluster.entry(0).generation();
        cluster.controllers.placer.drain(giver.name, true);
        cluster.controllers.commit();
        cluster.await(
                "the hand-over",
                () -> cluster.entry(0).serving() && !cluster.primary(0).equals(giver));
        assertThat(cluster.entry(0).generation()).isEqualTo(generation);
    }

    @Test
    void theSuccessorOfAPrimaryThatHadNotOpenedOpensItself() {
        failOver(write(A, value(2)));
        handOver();
        assertOpensWith(value(2), value(1));
    }

    @Test
    void aHugeRecordIsReplayed() {
        byte[] huge = new byte[Bytes.HUGE + 1];
        cluster.time.random.nextBytes(huge);
        cluster.nodes.forEach(node -> cluster.primary(0).stallLinks(node.self(), 10_000 * MILLI));
        failOver(write(A, huge));
        assertOpensWith(huge, value(1));
    }

    @Test
    void everyCopyDropsTheGuestsThatTheHorizonHasPassed() {
        FakeNode primary = cluster.primary(0);
        primary.run(() -> {
            for (int round = 1; round <= 200; round++) {
                ledger.keep(primary, round == 7, round);
            }
        });
        moveHorizon(199, IntSet.of(Ledger.BLOCKED_SHARD));
        assertThat(cluster.nodes).allSatisfy(node -> assertThat(rounds(node)).containsExactly(199L, 200L, 7L));
        moveHorizon(300, IntSet.of(Ledger.BLOCKED_SHARD));
        long written = primary.shards.written(0);
        moveHorizon(400, IntSet.of(Ledger.BLOCKED_SHARD));
        assertThat(primary.shards.written(0))
                .as("what must stay is not written again and again")
                .isEqualTo(written);
        assertThat(cluster.nodes).allSatisfy(node -> assertThat(rounds(node)).containsExactly(7L));
        moveHorizon(500, IntSet.of());
        assertThat(cluster.nodes).allMatch(node -> node.shards.guestBytes() == 0);
    }

    @Test
    void aTrimIsFlushedOnlyIfSomebodyWaits() {
        FakeNode primary = cluster.primary(0);
        cluster.time.steady = true;
        primary.run(() -> ledger.keep(primary, false, 1));
        cluster.time.run(2_000 * MILLI);
        primary.moveHorizon(new Horizon(2, IntSet.of()));
        assertThat(cluster.time.runUntil(() -> cluster.allSaved(0), 300 * MILLI))
                .isFalse();
        primary.run(() -> primary.shards.hurry(0));
        assertThat(cluster.time.runUntil(() -> cluster.allSaved(0), 3 * MILLI)).isTrue();
    }

    private void moveHorizon(long round, IntSet excepted) {
        cluster.primary(0).moveHorizon(new Horizon(round, excepted));
        cluster.time.run(2_000 * MILLI);
    }

    private static List<Long> rounds(FakeNode node) {
        List<Long> rounds = new ArrayList<>();
        for (Records records = new Records().over(node.store.copy(0).guests().toSet()); records.next(); ) {
            rounds.add(records.round());
        }
        return rounds;
    }
}
