package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.RefusedError;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Outcome;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A deleter that holds the monitor, and loses its CPU for 5 ms between any two readings of the clock. */
@Timeout(60)
class SlowDeleterTest {
    private volatile @Nullable Thread deleter;
    private long lostNanos;

    private long nanoTime() {
        if (!Thread.currentThread().equals(deleter)) {
            return System.nanoTime();
        }
        lostNanos += TimeUnit.MILLISECONDS.toNanos(5);
        return System.nanoTime() + lostNanos;
    }

    @Test
    void isStillRefusedWhileAnotherThreadIsInTheObject() throws Exception {
        try (LoneNode node = LoneNode.withClock(this::nanoTime)) {
            CompletableFuture<Boolean> inside = new CompletableFuture<>();
            CompletableFuture<Byte> result = new CompletableFuture<>();
            node.method = _ -> {
                inside.complete(true);
                return result.join();
            };
            Outcome call = node.call();
            inside.get();

            Callable<Boolean> delete = () -> {
                node.threads.enter(COUNTER);
                try {
                    deleter = Thread.currentThread();
                    return node.threads.delete(COUNTER);
                } finally {
                    deleter = null;
                    node.threads.exit(COUNTER);
                }
            };
            Outcome deletion = ended(node.threads.start(null, delete, _ -> Reply.EMPTY));
            result.complete((byte) 7);

            assertThat(deletion.value()).as("what the deletion returned").isNull();
            assertThat(deletion.thrown()).isInstanceOf(RefusedError.class).hasMessageContaining("cannot be deleted");
            assertThat(ended(call).value()).isEqualTo((byte) 7);
        }
    }
}
