package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Stamp;
import dev.weft.model.ThreadId;
import dev.weft.thread.causality.SaveMessages.AskSaved;
import dev.weft.thread.causality.SaveMessages.TellSaved;
import dev.weft.thread.lifecycle.LifecycleMessages.Queued;
import dev.weft.thread.message.Deps;
import dev.weft.thread.message.Return;
import dev.weft.thread.state.Outcome;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What becomes of threads that rest, and of those that queue behind them. */
@Timeout(60)
class ParkedThreadsTest {
    /** review/03 */
    @Test
    void aSleeperFailsWhenAWriteThatItHasSeenIsLost() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ended(node.call());
            long seen = Stamp.of(2, 100); // the view has another term
            CompletableFuture<Boolean> asleep = new CompletableFuture<>();
            node.method = frame -> {
                node.underLock(_ -> frame.segment.dependOn(Deps.of(0, seen)));
                asleep.complete(true);
                rest(Duration.ofMinutes(1));
                return 0;
            };
            Outcome sleeper = node.call();
            asleep.join();
            node.handOver();
            node.openBarrier();
            node.endBarrier();
            assertThat(((AskSaved) node.next(AskSaved.class)).pairs()).containsExactly(0, seen);
            assertThat(sleeper.isDone()).isFalse();

            node.hear(new TellSaved(new long[] {1, Stamp.of(2, 99)}));
            sleeper.await(Duration.ofSeconds(3).toNanos());
            assertThat(sleeper.thrown()).hasMessageContaining("was lost");
        }
    }

    /** lock-queues-hold-starts */
    @Test
    void aWaitBehindASleepingHolderIsNotReportedAsOverload() throws Exception {
        try (LoneNode node = new LoneNode()) {
            queue(node, 4, Duration.ofMillis(500));
            long millis = 0;
            for (int returned = 0; returned < 4; ) {
                if (node.next(Return.class, Queued.class) instanceof Queued queued) {
                    millis += queued.millis();
                } else {
                    returned++;
                }
            }
            assertThat(millis).isLessThan(1_000); // they waited for 3 s in all; any report is of the wait for a carrier
        }
    }

    @Test
    void aLongQueueThatMovesIs() throws Exception {
        try (LoneNode node = new LoneNode()) {
            queue(node, 300, Duration.ofMillis(3));
            for (long millis = 0; millis < 20_000; ) {
                millis += ((Queued) node.next(Queued.class)).millis();
            }
        }
    }

    private static void queue(LoneNode node, int threads, Duration hold) throws Exception {
        node.method = _ -> {
            node.threads.enter(COUNTER);
            node.threads.exit(COUNTER);
            return 0;
        };
        ended(node.call()); // cold code would keep the others waiting for a carrier
        node.hearCall(new ThreadId(PEER, threads + 1), 0);
        node.next(Return.class);
        node.awaitTicks(1);
        node.skipSent();
        node.method = _ -> {
            node.threads.enter(COUNTER);
            rest(hold);
            node.threads.exit(COUNTER);
            return 0;
        };
        for (int i = 1; i <= threads; i++) {
            node.hearCall(new ThreadId(PEER, i), 0);
        }
    }

    private static void rest(Duration time) {
        long end = System.nanoTime() + time.toNanos();
        while (end - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(end - System.nanoTime());
        }
    }
}
