package dev.weft.replication;

import static dev.weft.replication.Timeline.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.placement.Node;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConditionWatchTest {
    private static final int SHARDS = 96;

    private final Cluster cluster = new Cluster(1, 3, 3, SHARDS);

    @Test
    void aSoundDiskIsNotCalledFailedAfterOneBatchWritesManyShards() {
        cluster.settleAndCheck();
        cluster.writing = false;
        cluster.time.run(5_000 * MILLI);

        FakeNode node = cluster.nodes.getFirst();
        node.run(() -> IntStream.range(0, SHARDS)
                .filter(node.shards::serves)
                .forEach(shard -> cluster.ledgers.get(shard).write(node, Ref.of("T", "k0"), new byte[] {1})));
        cluster.hurriedShare = 0;
        cluster.writing = true;

        boolean isCalledFailed = cluster.time.runUntil(
                () -> !cluster.controllers.placer.layout().nodes().stream().allMatch(Node::sound), 5_000 * MILLI);
        assertThat(isCalledFailed).isFalse();
    }
}
