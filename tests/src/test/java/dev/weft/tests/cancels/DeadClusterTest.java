package dev.weft.tests.cancels;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Neither a thread's origin nor the controllers answer, so nobody can say what has become of it. */
@OnCluster(nodes = 1)
class DeadClusterTest {
    @Shared
    static class Starter {
        String start() {
            return Weft.start(() -> {
                        Thread.sleep(Duration.ofHours(1));
                        return null;
                    })
                    .id();
        }
    }

    @Test
    void whoeverAsksOfAnotherProcessesThreadGetsAnError() {
        LogicalThread<?> sleeper = Weft.thread(Weft.get(Starter.class, "s").start());
        assertThat(sleeper.isAlive()).isTrue();
        List.of("controller-1", "controller-2", "controller-3", "node-1").forEach(Faults::kill);

        List<CompletableFuture<Void>> asked = Stream.<Runnable>of(sleeper::isAlive, sleeper::interrupt)
                .map(question ->
                        CompletableFuture.runAsync(question, Thread.ofPlatform().daemon()::start))
                .toList();
        for (CompletableFuture<Void> answer : asked) {
            assertThat(answer)
                    .failsWithin(Duration.ofMinutes(1))
                    .withThrowableOfType(ExecutionException.class)
                    .withCauseInstanceOf(ThreadFailedError.class);
        }
    }
}
