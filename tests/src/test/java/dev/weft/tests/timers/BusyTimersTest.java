package dev.weft.tests.timers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.OnTimer;
import dev.weft.Shared;
import dev.weft.Timers;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Timers that are always due. The long keys and the small heaps only make a leak show sooner. */
@OnCluster(nodes = 3, jvmOptions = "-Xmx160m")
@Tag("long")
class BusyTimersTest {
    private static final Pattern USED_PERCENT = Pattern.compile("\"usedPercent\"\\s*:\\s*(\\d+)");

    @Shared
    static class Job {
        private final Timers timers = new Timers();
        private long steps;

        @OnTimer
        synchronized void step(String name) {
            steps++;
            timers.set(name, Duration.ZERO);
        }

        long steps() {
            return steps;
        }
    }

    private static int usedPercent() {
        return USED_PERCENT
                .matcher(Faults.weft("status --json"))
                .results()
                .mapToInt(found -> Integer.parseInt(found.group(1)))
                .max()
                .orElseThrow();
    }

    @Test
    void theirMemoryDoesNotGrowWithTheirFirings() {
        List<Job> jobs = Stream.generate(
                        () -> Weft.get(Job.class, UUID.randomUUID().toString().repeat(100)))
                .limit(20)
                .toList();
        jobs.forEach(job -> job.step("next"));
        for (long firings = 0; firings < 15_000; ) {
            firings = jobs.stream().mapToLong(Job::steps).sum();
            assertThat(usedPercent())
                    .as("the percentage of memory in use after %d firings", firings)
                    .isLessThan(15);
        }
    }
}
