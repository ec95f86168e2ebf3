package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.lifecycle.StartQueue;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.ThreadSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StartQueueTest {
    private static final int STARTERS = 300;
    private static final int DEAD = 7;

    @Test
    void aStartThatNeedsNoRoomPassesTheQueueAndIsMadeOnce() throws InterruptedException {
        AtomicInteger made = new AtomicInteger();
        CountDownLatch served = new CountDownLatch(1);
        try (LoneNode node = new LoneNode()) {
            node.underLock(wiring -> {
                Origin origin = wiring.origin;
                ThreadSegment starter = origin.attach();
                long now = wiring.local.loop.nanoTime();
                StartQueue.Ticket cancelled = origin.waiting.new Ticket(starter, now, () -> {
                    made.incrementAndGet();
                    return origin.start(null, () -> true, _ -> Reply.EMPTY, 0);
                });
                assertThat(cancelled.orAtOnceIf(() -> false).getAsBoolean()).isFalse();
                assertThat(cancelled.orAtOnceIf(() -> true).getAsBoolean()).isTrue();
                StartQueue.Ticket next = origin.waiting.new Ticket(starter, now, () -> {
                    served.countDown();
                    return origin.start(null, () -> true, _ -> Reply.EMPTY, 0);
                });
                assertThat(next.getAsBoolean()).isFalse();
            });
            served.await();
        }
        assertThat(made).hasValue(1);
    }

    @Test
    void waitingStartsAreMadeOnceAndInOrderButNotForTheDead() {
        List<Integer> made = new CopyOnWriteArrayList<>();
        List<StartQueue.Ticket> tickets = new ArrayList<>();
        CompletableFuture<Boolean> last = new CompletableFuture<>();
        try (LoneNode node = new LoneNode()) {
            node.underLock(wiring -> {
                ThreadSegment living = wiring.origin.attach();
                ThreadSegment dead = wiring.origin.attach();
                for (int i = 0; i < STARTERS; i++) {
                    int number = i;
                    tickets.add(wiring.origin.waiting
                    .new Ticket(i == DEAD ? dead : living, wiring.local.loop.nanoTime(), () -> {
                        made.add(number);
                        return wiring.origin.start(
                                null, () -> number == STARTERS - 1 && last.complete(true), _ -> Reply.EMPTY, 0);
                    }));
                    assertThat(tickets.getLast().getAsBoolean()).isFalse();
                }
                assertThat(wiring.origin.admits()).as("a newcomer may pass").isFalse();
                dead.detachThread();
                dead.kill("by the test");
            });
            last.join();
            node.underLock(_ -> assertThat(tickets).allMatch(StartQueue.Ticket::getAsBoolean));
        }
        assertThat(made)
                .isEqualTo(IntStream.range(0, STARTERS)
                        .filter(i -> i != DEAD)
                        .boxed()
                        .toList());
    }
}
