package dev.weft.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.membership.Restoration;
import dev.weft.membership.client.AdminException;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.ClusterView;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadinessTest {
    @Test
    void aClusterServesWithoutAControllerButNotDuringARestore() {
        assertThat(servesThough("controller-1 does not answer")).isTrue();
        assertThat(servesThough(Restoration.UNDER_WAY)).isFalse();
    }

    private static boolean servesThough(String whyNotReady) {
        ClusterView none = ClusterView.EMPTY;
        ClusterStatus status = new ClusterStatus(
                List.of(whyNotReady),
                List.of(),
                1,
                1,
                1,
                1,
                0,
                List.of(),
                List.of(),
                List.of(),
                4,
                4,
                4,
                IntList.of(),
                List.of(),
                List.of(),
                none.stuck(),
                none.departures());
        return new Readiness(() -> status).isServing();
    }

    @Test
    void theControllersAreAskedAtMostOnceASecond() {
        AtomicInteger asked = new AtomicInteger();
        long start = System.nanoTime();
        Readiness readiness = new Readiness(() -> {
            asked.incrementAndGet();
            throw new AdminException("no controller answers");
        });

        assertThat(IntStream.range(0, 1_000).parallel().noneMatch(_ -> readiness.isServing()))
                .isTrue();
        assertThat((long) asked.get())
                .isBetween(1L, 1 + Duration.ofNanos(System.nanoTime() - start).toSeconds());
    }
}
