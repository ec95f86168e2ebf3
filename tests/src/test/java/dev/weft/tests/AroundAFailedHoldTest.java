package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;

/** A thread fails inside a {@code synchronized} block, and a {@code finally} around that block runs. */
@OnCluster(nodes = 1)
class AroundAFailedHoldTest {
    private static final Map<String, CompletableFuture<Integer>> QUOTES = new ConcurrentHashMap<>();

    @Shared
    static class Depot {
        private final Queue<String> inbox = new ConcurrentLinkedQueue<>(List.of("a", "b", "c"));
        private final List<String> stored = new ArrayList<>();

        /** Its second round never ends. */
        Void store(Box gate) throws InterruptedException {
            while (true) {
                boolean isStored = false;
                try {
                    synchronized (this) {
                        isStored = stored.add(inbox.peek());
                        gate.awaitCount(gate.add(1) == 1 ? 1 : 3);
                    }
                } finally {
                    if (isStored) {
                        var _ = inbox.poll();
                    }
                }
            }
        }

        Void refresh(Box gate) throws InterruptedException {
            CompletableFuture<Integer> quote = quote();
            try {
                synchronized (this) {
                    gate.awaitCount(gate.add(1) + 1_000);
                    return null;
                }
            } finally {
                quote.complete(0);
            }
        }

        String order(Box gate) throws Exception {
            CompletableFuture<String> answer = quote().handle((_, _) -> {
                inbox.add("order");
                return "taken";
            });
            gate.add(1);
            return answer.get();
        }

        private CompletableFuture<Integer> quote() {
            return QUOTES.computeIfAbsent(Weft.keyOf(this), _ -> new CompletableFuture<>());
        }

        synchronized String show() {
            return inbox + " " + stored;
        }
    }

    private static void failAt(Victim victim, Box gate) throws InterruptedException {
        gate.awaitCount(2);
        victim.kill();
        victim.awaitFailure();
    }

    @Test
    void aParcelThatTheHoldHasNotStoredStaysInTheInbox() throws Exception {
        Depot depot = Weft.get(Depot.class, UUID.randomUUID().toString());
        Box gate = Box.fresh();
        failAt(Victim.start(() -> depot.store(gate)), gate);
        assertThat(retrying(depot::show)).isEqualTo("[b, c] [a]");
    }

    @Test
    void anotherCallsStageIsNotUndoneInSilence() throws Exception {
        Depot depot = Weft.get(Depot.class, UUID.randomUUID().toString());
        Box gate = Box.fresh();
        LogicalThread<String> order = Weft.start(() -> depot.order(gate));
        gate.awaitCount(1);
        failAt(Victim.start(() -> depot.refresh(gate)), gate);
        String answer;
        try {
            answer = order.join(EVENTUALLY);
        } catch (ExecutionException _) {
            answer = "failed";
        }
        assertThat(answer + " " + retrying(depot::show))
                .isIn("taken [a, b, c, order] []", "failed [a, b, c] []", "failed [a, b, c, order] []");
    }
}
