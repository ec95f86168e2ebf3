package dev.weft.replication;

import static dev.weft.replication.Timeline.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.placement.WriteRate;
import org.junit.jupiter.api.Test;

/** What the map hears of a shard's writes. */
class RateTest {
    private final Cluster cluster = new Cluster(1, 3, 3, 1);

    private void writeFiftyASecond(int seconds) {
        FakeNode primary = cluster.primary(0);
        for (int i = 0; i < 50 * seconds; i++) {
            byte[] value = {(byte) i};
            primary.run(() -> cluster.ledgers.getFirst().write(primary, Ref.of("T", "k"), value));
            cluster.time.run(20 * MILLI);
        }
    }

    @Test
    void aRiseShowsFirstAtTheTopAndAFallAtTheBottom() {
        cluster.writing = false;
        cluster.time.steady = true;
        cluster.settleAndCheck();
        cluster.writing = false;
        cluster.time.run(45_000 * MILLI);
        assertThat(cluster.entry(0).rate().high()).isLessThan(8);

        writeFiftyASecond(14);
        assertThat(cluster.entry(0).rate().low()).isZero();
        assertThat(cluster.entry(0).rate().high()).isBetween(48, 51);
        writeFiftyASecond(20);
        assertThat(cluster.entry(0).rate().low()).isBetween(48, 51);

        cluster.time.run(20_000 * MILLI);
        assertThat(cluster.entry(0).rate().low()).isLessThan(8);
        assertThat(cluster.entry(0).rate().high()).isBetween(48, 51);
        cluster.time.run(25_000 * MILLI);
        assertThat(cluster.entry(0).rate()).isEqualTo(WriteRate.NONE);
    }
}
