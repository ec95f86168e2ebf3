package dev.weft.thread;

import static dev.weft.thread.LoneNode.ended;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.spi.Signals;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.ThreadSegment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An ordinary thread that fails goes on under a new ID, as when its process rejoins. A child that it forks just then is no orphan. */
@Timeout(60)
class ForkAtAFailureTest {
    private final CompletableFuture<ThreadSegment> firstSelf = new CompletableFuture<>();
    private final CountDownLatch childRuns = new CountDownLatch(1);
    private final AtomicBoolean scopeEnds = new AtomicBoolean();
    private volatile boolean mayFork;

    private boolean isCancelledWithTheScope() {
        childRuns.countDown();
        try {
            Thread.sleep(Duration.ofSeconds(20));
            return false;
        } catch (InterruptedException _) {
            return scopeEnds.get();
        }
    }

    @Test
    void theChildBelongsToTheScope() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Boolean> cancelled = new CompletableFuture<>();
            FutureTask<Outcome> forking = new FutureTask<>(() -> {
                Signals signals = node.threads.signals();
                int scope = signals.begin(Signals.Kind.WITHIN, Duration.ofHours(1), 0);
                firstSelf.complete(node.threads.segment());
                while (!mayFork) {
                    Thread.onSpinWait(); // so that it waits for nothing before the lock
                }
                Outcome child =
                        node.threads.fork(() -> cancelled.complete(isCancelledWithTheScope()), _ -> Reply.EMPTY);
                childRuns.await();
                scopeEnds.set(true);
                signals.end(scope);
                return child;
            });
            Thread parent = Thread.ofPlatform().daemon().start(forking);
            ThreadSegment first = firstSelf.get();
            node.underLock(_ -> {
                mayFork = true;
                while (parent.getState() == Thread.State.RUNNABLE) {
                    Thread.onSpinWait();
                }
                first.kill("by the test");
            });

            ended(requireNonNull(forking.get()));

            assertThat(cancelled).isCompletedWithValue(true);
        }
    }
}
