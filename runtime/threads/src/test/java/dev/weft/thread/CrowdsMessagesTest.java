package dev.weft.thread;

import static dev.weft.thread.LoneNode.PEER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.ThreadId;
import dev.weft.thread.fencing.FencingMessages.Dead;
import dev.weft.thread.interrupt.InterruptMessages.Raised;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.Interrupt;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a member sends when it cancels or loses many threads at once. */
@Timeout(60)
class CrowdsMessagesTest {
    private static final int CANCELS = 1_500;

    @Test
    void cancelsLeaveAWindowAtATimeAndAnInterruptPassesThem() {
        try (LoneNode node = new LoneNode()) {
            node.underLock(wiring -> {
                List<CompletableFuture<Void>> cancels = cancelAll(wiring);
                assertThat(node.sent(Interrupt.class)).hasSizeBetween(1, CANCELS / 2);

                node.skipSent();
                var _ = wiring.threadParts().interrupts().send(new ThreadId(PEER, 1));
                assertThat(node.sent(Interrupt.class)).hasSize(1);

                node.skipSent();
                node.hear(new Raised(1));
                assertThat(cancels.getFirst()).isDone();
                assertThat(node.sent(Interrupt.class))
                        .extracting(Interrupt::thread)
                        .containsExactly(new ThreadId(PEER, CANCELS));
            });
        }
    }

    @Test
    void allLeaveThoughNoneIsAnswered() {
        try (LoneNode node = new LoneNode()) {
            node.underLock(wiring -> assertThat(cancelAll(wiring)).hasSize(CANCELS));
            while (node.sent(Interrupt.class).stream()
                            .map(Interrupt::thread)
                            .distinct()
                            .count()
                    < CANCELS) {
                node.awaitTicks(1);
            }
        }
    }

    private static List<CompletableFuture<Void>> cancelAll(Wiring wiring) {
        return LongStream.rangeClosed(1, CANCELS)
                .mapToObj(number ->
                        wiring.threadParts().interrupts().send(new ThreadId(PEER, number), Interrupt.Kind.CANCEL))
                .toList();
    }

    @Test
    void aReasonIsSentOnceAndStandsForTheNoticesThatFollow() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            ThreadId[] threads = new ThreadId[4];
            for (int i = 0; i < threads.length; i++) {
                node.call();
                threads[i] = ((Call) node.next(Call.class)).thread();
            }
            node.kill(threads[0]);
            node.kill(threads[1]);
            assertThat(node.sent(Dead.class))
                    .extracting(Dead::reason)
                    .filteredOn(String::isEmpty)
                    .isNotEmpty();

            node.hear(new Dead(threads[2], Dead.Answer.NONE, 0, "of the peer's"));
            node.hear(new Dead(threads[3], Dead.Answer.NONE, 0, ""));
            node.awaitTicks(1);
            node.underLock(wiring -> assertThat(Objects.requireNonNull(wiring.segments.get(threads[3]))
                            .death())
                    .extracting(death -> death.reason)
                    .isEqualTo("of the peer's"));
        }
    }
}
