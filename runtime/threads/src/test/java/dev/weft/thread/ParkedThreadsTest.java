package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.ThreadId;
import dev.weft.thread.lifecycle.LifecycleMessages.AskCount;
import dev.weft.thread.lifecycle.LifecycleMessages.Counted;
import dev.weft.thread.state.ResidentObject;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What becomes of threads that rest, and of those that queue behind them. */
@Timeout(60)
class ParkedThreadsTest {
    @Test
    void threadsBehindASleepingHolderAreIdle() throws Exception {
        assertThat(idleOf(4, () -> rest(Duration.ofMillis(200)))).isEqualTo(4);
    }

    @Test
    void behindAHolderThatWorksOnlyAFewAreInFlight() throws Exception {
        assertThat(idleOf(4, Thread::yield)).isZero();
        assertThat(idleOf(300, Thread::yield)).isEqualTo(300 - 1 - 16);
    }

    @Test
    void waitersAreIdleUntilTheyDieOrGoOn() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ended(node.call());
            AtomicBoolean over = new AtomicBoolean();
            node.method = _ -> {
                node.threads.enter(COUNTER);
                try {
                    node.threads.await(COUNTER, 0);
                } catch (InterruptedException e) {
                    throw new AssertionError(e);
                }
                node.threads.exit(COUNTER);
                while (!over.get()) {
                    Thread.yield();
                }
                return 0;
            };
            for (int i = 1; i <= 5; i++) {
                node.hearCall(new ThreadId(PEER, i), 0);
            }
            awaitIdle(node, 5);
            node.underLock(wiring -> assertThat(wiring.segments.heads.listed()).isEmpty());
            node.kill(new ThreadId(PEER, 1));
            awaitIdle(node, 4);
            node.method = _ -> {
                node.threads.enter(COUNTER);
                node.threads.signal(COUNTER, true);
                node.threads.exit(COUNTER);
                return 0;
            };
            node.hearCall(new ThreadId(PEER, 6), 0);
            awaitIdle(node, 0);
            over.set(true);
        }
    }

    private static void awaitIdle(LoneNode node, int idle) throws InterruptedException {
        do {
            node.awaitTicks(1);
            node.hear(new AskCount());
        } while (((Counted) node.next(Counted.class)).idle() != idle);
    }

    /** The most that a census finds idle, once those threads have met at one monitor. Its holder does that again and again. */
    private static int idleOf(int threads, Runnable hold) throws Exception {
        try (LoneNode node = new LoneNode()) {
            ended(node.call());
            AtomicBoolean over = new AtomicBoolean();
            CompletableFuture<ResidentObject> monitor = new CompletableFuture<>();
            node.method = frame -> {
                node.threads.enter(COUNTER);
                monitor.complete(frame.resident);
                while (!over.get()) {
                    hold.run();
                }
                node.threads.exit(COUNTER);
                return 0;
            };
            for (int i = 1; i <= threads; i++) {
                node.hearCall(new ThreadId(PEER, i), 0);
            }
            while (monitor.join().queueLength() < threads - 1) {
                node.awaitTicks(1);
            }
            int most = 0;
            for (int i = 0; i < 3; i++) {
                node.awaitTicks(1);
                node.hear(new AskCount());
                most = Math.max(most, ((Counted) node.next(Counted.class)).idle());
            }
            over.set(true);
            return most;
        }
    }

    private static void rest(Duration time) {
        long end = System.nanoTime() + time.toNanos();
        while (end - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(end - System.nanoTime());
        }
    }
}
