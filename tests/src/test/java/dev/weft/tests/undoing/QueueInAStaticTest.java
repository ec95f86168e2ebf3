package dev.weft.tests.undoing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.PriorityBlockingQueue;
import org.junit.jupiter.api.Test;

@OnCluster(nodes = 1)
class QueueInAStaticTest {
    private static volatile Queue<String> published;

    @SuppressWarnings("UnusedVariable")
    private static Object place;

    @Shared
    static class Desk {
        private final Queue<String> jobs = switch (Weft.keyOf(this)) {
            case "queue" -> new ConcurrentLinkedQueue<>();
            case "deque" -> new ConcurrentLinkedDeque<>();
            case "blocking queue" -> new LinkedBlockingQueue<>(3);
            case "blocking deque" -> new LinkedBlockingDeque<>(3);
            case "transfer queue" -> new LinkedTransferQueue<>();
            case "heap" -> new PriorityBlockingQueue<>();
            default -> new ArrayBlockingQueue<>(3);
        };

        synchronized void publish() {
            jobs.addAll(List.of("a", "b"));
            published = jobs;
            place = Weft.keyOf(this).endsWith("iterator") ? jobs.iterator() : null;
        }

        synchronized String take() {
            return jobs.remove();
        }

        synchronized void add(String job) {
            jobs.add(job);
        }
    }

    @Shared
    static class Gauge {
        String read() {
            return published.size() + " " + published;
        }
    }

    private static void undoATake(String kind) {
        Desk desk = Weft.get(Desk.class, kind);
        Gauge gauge = Weft.get(Gauge.class, "gauge");
        desk.publish();
        assertThatThrownBy(() -> Weft.atomically(() -> {
                    throw new IllegalStateException(desk.take());
                }))
                .hasMessage("a");
        desk.add("c");
        assertThat(gauge.read()).as("the %s in the static", kind).isEqualTo("3 [a, b, c]");
        assertThat(desk.take() + gauge.read()).as(kind).isEqualTo("a2 [b, c]");
    }

    @Test
    void hasAnUndoneTakeBack() {
        List.of("queue", "deque", "blocking queue", "blocking deque", "transfer queue")
                .forEach(QueueInAStaticTest::undoATake);
    }

    @Test
    void alsoIfItHasNoNodes() {
        undoATake("array");
        undoATake("heap");
    }

    @Test
    @KnownBug(value = "queue-in-a-static", failsWith = "in the static.*but was: \"1 \\[b]")
    void orAnIteratorIsAtWorkInIt() {
        undoATake("array with an iterator");
    }
}
