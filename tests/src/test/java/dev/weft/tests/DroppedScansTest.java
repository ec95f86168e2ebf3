package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Watch.endsWithin;
import static dev.weft.tests.harness.Watch.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

@OnCluster(nodes = 1)
class DroppedScansTest {
    private static final Semaphore GATE = new Semaphore(0);

    @Shared
    static class Order {
        int held() {
            return GATE.getQueueLength();
        }

        void open() {
            GATE.release(Integer.MAX_VALUE);
        }
    }

    private static String view(Order order, String slow) {
        if (Weft.keyOf(order).equals(slow)) {
            GATE.acquireUninterruptibly();
        }
        return Weft.keyOf(order);
    }

    @Test
    void thePagesThatTheyLeaveOnTheirWayAreBounded() throws Exception {
        Order order = Weft.get(Order.class, "a");
        assertThat(order.held() + Weft.get(Order.class, "b").held()).isZero();
        String first =
                Weft.scan(Order.class, _ -> true, Weft::keyOf).findFirst().orElseThrow();
        LogicalThread<List<String>> finder = Weft.start(() -> IntStream.range(0, 160)
                .mapToObj(_ -> Weft.scan(Order.class, _ -> true, one -> view(one, first))
                        .findFirst()
                        .orElseThrow())
                .toList());
        eventually(() -> order.held() >= 128);
        endsWithin(Duration.ofSeconds(2), finder);
        int held = order.held();
        order.open();
        assertThat(held).isLessThan(132);
        assertThat(finder.join(EVENTUALLY)).hasSize(160);
    }
}
