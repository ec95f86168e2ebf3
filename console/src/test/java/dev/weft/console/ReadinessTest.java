package dev.weft.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.membership.client.AdminException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadinessTest {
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
