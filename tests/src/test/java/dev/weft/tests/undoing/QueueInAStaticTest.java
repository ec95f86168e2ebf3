package dev.weft.tests.undoing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
@OnCluster(nodes = 1)
class QueueInAStaticTest {
    private static volatile Queue<String> published;

    @Shared
    static class Desk {
        private final Queue<String> jobs = new ConcurrentLinkedQueue<>(List.of("a", "b"));

        synchronized void publish() {
            published = jobs;
        }

        synchronized String take() {
            return jobs.remove();
        }
    }

    @Shared
    static class Gauge {
        String read() {
            return published.toString();
        }
    }

    @Test
    @KnownBug(value = "queue-in-a-static", failsWith = "the queue in the static.*but was: \"\\[b]")
    void hasAnUndoneTakeBack() {
        Desk desk = Weft.get(Desk.class, "desk");
        desk.publish();
        assertThatThrownBy(() -> Weft.atomically(() -> {
                    throw new IllegalStateException(desk.take());
                }))
                .hasMessage("a");
        assertThat(Weft.get(Gauge.class, "gauge").read())
                .as("the queue in the static")
                .isEqualTo("[a, b]");
    }
}
