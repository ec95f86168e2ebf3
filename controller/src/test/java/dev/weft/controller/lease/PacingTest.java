package dev.weft.controller.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.controller.lease.FakeCluster.Member;
import dev.weft.membership.View;
import dev.weft.model.ThreadId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every epoch costs every member a message and a look at the whole view, so a large cluster must have few. */
class PacingTest {
    private final FakeCluster cluster = new FakeCluster(1, 3, 1);

    @Test
    void listsOfStuckThreadsShareEpochsInALargeCluster() {
        List<Member> nodes = IntStream.range(0, 100)
                .mapToObj(number -> cluster.node("n" + number, "m" + number))
                .toList();
        cluster.settle();
        long before = cluster.status().epoch();
        for (Member node : nodes) {
            node.stuck = List.of(new View.Stuck(new ThreadId(node.client.self(), 1), List.of()));
            node.host.execute(() -> node.client.report(node.view().fenceEpoch(), node.stuck));
            cluster.world.run(5);
        }
        cluster.world.await(60, () -> nodes.getFirst().view().stuck().size() == nodes.size());
        assertThat(cluster.status().epoch() - before).isLessThan(20);
    }
}
