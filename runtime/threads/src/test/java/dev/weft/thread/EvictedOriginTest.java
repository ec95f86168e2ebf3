package dev.weft.thread;

import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.ThreadFailedError;
import dev.weft.model.ThreadId;
import dev.weft.thread.api.Threads;
import dev.weft.thread.lifecycle.LifecycleMessages.Join;
import dev.weft.thread.message.Interrupt;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Outcome;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An evicted origin may still hold its lease, and its threads may still succeed there. */
@Timeout(60)
class EvictedOriginTest {
    private static final ThreadId THREAD = new ThreadId(PEER, 1);

    @Test
    void anInterruptReturnsOnlyOnceTheOriginIsFenced() throws Exception {
        assertAwaitsTheFence(Interrupt.class, threads -> {
            threads.interrupt(THREAD);
            return true;
        });
    }

    @Test
    void itsThreadIsSaidToBeOverOnlyThen() throws Exception {
        assertAwaitsTheFence(Join.class, threads -> !threads.isAlive(THREAD));
    }

    @Test
    void aJoinerGetsItsErrorAtOnce() throws Exception {
        try (LoneNode node = new LoneNode()) {
            Outcome joiner =
                    start(node, () -> node.threads.join(THREAD, Long.MAX_VALUE).thrown());
            node.next(Join.class);
            node.evictPeer();
            assertThat(ended(joiner).value()).isInstanceOf(ThreadFailedError.class);
        }
    }

    private interface Question {
        boolean ask(Threads threads);
    }

    private static void assertAwaitsTheFence(Class<?> message, Question question) throws Exception {
        try (LoneNode node = new LoneNode()) {
            Outcome before = start(node, () -> question.ask(node.threads));
            node.next(message);
            node.evictPeer();
            Outcome after = start(node, () -> question.ask(node.threads));
            node.awaitTicks(3);
            assertThat(List.of(before, after)).noneMatch(Outcome::isDone);

            node.endBarrier();
            assertThat(List.of(ended(before), ended(after)))
                    .extracting(Outcome::value)
                    .containsOnly(true);
        }
    }

    private static Outcome start(LoneNode node, Callable<?> task) {
        return node.threads.start(null, task, _ -> Reply.EMPTY);
    }
}
