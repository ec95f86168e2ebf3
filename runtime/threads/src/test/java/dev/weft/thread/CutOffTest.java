package dev.weft.thread;

import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.weft.ThreadFailedError;
import dev.weft.thread.base.Limits;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Outcome;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A thread that only sleeps on its origin takes no step that would need the lease, so nothing else would ever fail it. */
@Timeout(60)
class CutOffTest {
    @Test
    void aSleeperOutlivesTheLeaseButNotFourSecondsOutOfTheControllersReach() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CountDownLatch begun = new CountDownLatch(1);
            Callable<Integer> sleeps = () -> {
                begun.countDown();
                Thread.sleep(Long.MAX_VALUE);
                return 0;
            };
            Outcome sleeper = node.threads.start(null, sleeps, _ -> Reply.EMPTY);
            begun.await();
            node.cutOffNanos = Limits.FAULT_TIMEOUT_NANOS - 1;
            node.leased = false;
            node.awaitTicks(15);
            assertThat(sleeper.isDone()).isFalse();

            node.cutOffNanos = Limits.FAULT_TIMEOUT_NANOS;
            assertThatCode(() -> ended(sleeper)).doesNotThrowAnyException();
            assertThat(sleeper.thrown())
                    .isInstanceOf(ThreadFailedError.class)
                    .hasMessageContaining("has not reached a majority of the controllers");
        }
    }
}
