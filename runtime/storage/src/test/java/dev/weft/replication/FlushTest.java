package dev.weft.replication;

import static dev.weft.replication.Timeline.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.placement.Entry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a save costs, and how soon it comes, on a simulated clock. */
class FlushTest {
    private final Cluster cluster = new Cluster(1, 3, 3, 1);
    private final FakeNode primary;
    private final FakeNode first;
    private final FakeNode spare;

    FlushTest() {
        cluster.writing = false;
        cluster.time.steady = true;
        cluster.settleAndCheck();
        cluster.writing = false;
        cluster.time.run(3_000 * MILLI);
        List<FakeNode> voters = cluster.entry(0)
                .voters()
                .intStream()
                .mapToObj(id -> cluster.nodes.get(cluster.index(id)))
                .toList();
        primary = voters.get(0);
        first = voters.get(1);
        spare = voters.get(2);
        cluster.nodes.forEach(node -> node.received = 0);
    }

    private void write(boolean hurried) {
        primary.run(() -> {
            cluster.ledgers.getFirst().write(primary, Ref.of("T", "k"), new byte[] {(byte) cluster.time.now()});
            if (hurried) {
                primary.shards.hurry(0);
            }
        });
    }

    private boolean savedWithin(long millis) {
        return cluster.time.runUntil(() -> cluster.allSaved(0), millis * MILLI);
    }

    @Test
    void writesThatNobodyWaitsForShareOneMessage() {
        for (int i = 0; i < 10; i++) {
            write(false);
            cluster.time.run(MILLI);
        }
        cluster.time.run(Flusher.GATHER_NANOS - 20 * MILLI);
        assertThat(first.received).isZero();
        assertThat(savedWithin(15)).isTrue();
        assertThat(List.of(primary.received, first.received, spare.received)).containsExactly(1L, 1L, 0L);
    }

    @Test
    void aHurriedWriteIsSavedAtOnceAndReachesTheThirdDiskLater() {
        write(true);
        assertThat(savedWithin(3)).isTrue();
        assertThat(spare.received).isZero();
        cluster.time.run(1_000 * MILLI);
        assertThat(spare.store.copy(0).stamp()).isEqualTo(primary.shards.written(0));
        assertThat(spare.store.durable()).isEqualTo(spare.store.appended());
    }

    @Test
    void aQuietNodeRunsNothing() {
        write(false);
        cluster.time.run(2_000 * MILLI);
        cluster.nodes.forEach(node -> node.runs = 0);
        cluster.time.run(10_000 * MILLI);
        assertThat(cluster.nodes).allMatch(node -> node.runs == 0);
    }

    @Test
    void oneSlowDiskDelaysOnlyTheFirstSave() {
        for (FakeNode slow : List.of(first, primary)) {
            slow.stallDisk(500 * MILLI);
            write(true);
            assertThat(savedWithin(15)).isTrue();
            for (int i = 0; i < 10; i++) {
                write(true);
                assertThat(savedWithin(3)).isTrue();
            }
            // The stall ends, and then its 100 ms are halved eight times.
            cluster.time.run(2_500 * MILLI);
            long received = spare.received;
            write(true);
            assertThat(savedWithin(3)).isTrue();
            assertThat(spare.received).isEqualTo(received);
        }
    }

    @Test
    void aBusyNodeSavesOnWhicheverDisksCommitFirst() {
        for (FakeNode slow : List.of(first, spare, primary)) {
            for (int i = 0; i < 2_000; i++) {
                write(true);
                cluster.time.run(MILLI / 20);
            }
            slow.stallDisk(20 * MILLI);
            write(true);
            assertThat(savedWithin(6)).isTrue();
        }

        cluster.time.run(1_000 * MILLI);
        long received = first.received + spare.received;
        write(true);
        assertThat(savedWithin(3)).isTrue();
        assertThat(first.received + spare.received).isEqualTo(received + 1);
    }

    @Test
    void flushesGoToTheFasterBackup() {
        long slowSaves = 0;
        for (int i = 0; i < 200; i++) {
            first.stallDisk(6 * MILLI);
            write(true);
            slowSaves += savedWithin(3) ? 0 : 1;
            cluster.time.run(10 * MILLI);
        }
        assertThat(slowSaves).isLessThan(20);
        assertThat(first.received).isLessThan(40);
    }

    /** The placer names the same voter both times, so once it is the one that lags. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNewPrimaryThatLagsIsSentWhatItMissed(boolean firstLags) {
        primary.stallLinks((firstLags ? first : spare).self(), 10_000 * MILLI);
        for (int i = 0; i < 5; i++) {
            write(true);
            assertThat(savedWithin(15)).isTrue();
        }
        Entry before = cluster.entry(0);
        cluster.crash(cluster.nodes.indexOf(primary), 0);
        cluster.await("failover", () -> cluster.served(0));
        // The loss takes one term and the successor one. Naming a better copy would take a third.
        assertThat(cluster.entry(0).term()).isEqualTo(before.term() + 2);
        cluster.ledgers.getFirst().checkContents(cluster.primary(0));
    }
}
