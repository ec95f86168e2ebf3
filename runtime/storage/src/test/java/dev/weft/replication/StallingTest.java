package dev.weft.replication;

import static dev.weft.replication.Timeline.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.placement.Health;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that is frozen for most of the time, though never for long enough to be evicted. */
class StallingTest {
    private static final int SHARDS = 8;

    private final Cluster cluster = new Cluster(1, 4, 4, SHARDS);
    private final FakeNode slow = cluster.nodes.get(1);

    @BeforeEach
    void settle() {
        cluster.settleAndCheck();
        assertThat(led()).isEqualTo(2);
    }

    private long led() {
        return IntStream.range(0, SHARDS)
                .filter(shard -> cluster.index(cluster.entry(shard).primary()) == 1)
                .count();
    }

    private void freeze(int times, int frozenMillis, int runningMillis) {
        for (int i = 0; i < times; i++) {
            slow.holdTimers(frozenMillis * MILLI);
            cluster.time.run((frozenMillis + runningMillis) * MILLI);
        }
    }

    @Test
    void itHandsItsShardsOverAndGetsThemBackOnceItHasRunForAWhile() {
        freeze(8, 920, 80);
        assertThat(led()).isZero();
        assertThat(Health.of(cluster.controllers.placer.layout()).unfit())
                .containsExactly("nodes that have been frozen for most of the time: n1");

        cluster.time.run(20_000 * MILLI);
        assertThat(led()).isZero();
        cluster.time.run(15_000 * MILLI);
        assertThat(led()).isEqualTo(2);
        cluster.settleAndCheck();
    }

    @Test
    void onePauseMovesNothingNorDoShortOrRareOnes() {
        int term = cluster.entry(0).term();
        freeze(1, 2_400, 1_000);
        freeze(20, 300, 50);
        freeze(5, 900, 900);
        assertThat(led()).isEqualTo(2);
        assertThat(cluster.entry(0).term()).isEqualTo(term);
    }
}
