package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An object whose tasks have ended can leave the heap, like any idle one. */
@Tag("long")
@OnCluster(nodes = 1, jvmOptions = "-Xmx200m")
class EndedTasksTest {
    /** It is far larger in the heap than in its saved form. */
    @Shared
    static class Order {
        private final List<Map<String, Integer>> lines = new ArrayList<>();
        boolean confirmed;

        synchronized void place() {
            for (int i = 0; i < 1000; i++) {
                lines.add(new HashMap<>(Map.of("pallets", i % 7)));
            }
        }

        synchronized void confirm() {
            confirmed = true;
        }

        void confirmInATask() {
            CompletableFuture.runAsync(this::confirm).join();
        }
    }

    @Test
    void objectsThatOnceHadATaskDoNotFillTheHeap() {
        String evictions = Faults.evictions();
        List<Order> orders = IntStream.range(0, 1800)
                .mapToObj(i -> Weft.get(Order.class, "" + i))
                .toList();
        orders.forEach(Order::place);
        LogicalThread<?> clerk = Weft.start(() -> {
            orders.forEach(Order::confirmInATask);
            return null;
        });
        assertThatCode(() -> clerk.join(Duration.ofSeconds(90)))
                .as("confirming every order")
                .doesNotThrowAnyException();
        assertThat(Faults.evictions()).isEqualTo(evictions);
    }
}
