package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.inspect.LockState;
import dev.weft.inspect.Query;
import dev.weft.inspect.Queued;
import dev.weft.inspect.Witness;
import dev.weft.thread.state.Outcome;
import dev.weft.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class MakersInToolsTest {
    @Test
    void aWaitForAConstructorShowsAsAQueueBehindItsThread() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Boolean> begun = new CompletableFuture<>();
            CompletableFuture<Boolean> over = new CompletableFuture<>();
            node.constructor = () -> {
                begun.complete(true);
                over.join();
                return new LoneNode.Counter();
            };
            try {
                Outcome maker = node.call();
                begun.get();
                Outcome waiter = node.call();
                while (ask(node, new Query.Queues()).isEmpty()) {
                    Thread.sleep(1);
                }

                Queued edge = (Queued) ask(node, new Query.Queues()).getFirst();
                assertThat(List.of(edge.thread(), edge.holder())).containsExactly(waiter.thread(), maker.thread());
                LockState lock = (LockState)
                        ask(node, new Query.Locks("", 10, LockState.NAMED)).getFirst();
                assertThat(lock.holder()).isEqualTo(maker.thread());
                assertThat(lock.queue()).containsExactly(waiter.thread());
            } finally {
                over.complete(true);
            }
        }
    }

    private static List<Writable> ask(LoneNode node, Query query) throws Exception {
        List<Writable> rows = new ArrayList<>();
        CompletableFuture<List<Writable>> answer = new CompletableFuture<>();
        node.underLock(wiring -> wiring.answer(query, new Witness.Answer() {
            @Override
            public void add(Writable row) {
                rows.add(row);
            }

            @Override
            public void end() {
                answer.complete(rows);
            }
        }));
        return answer.get();
    }
}
