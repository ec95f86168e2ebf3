package dev.weft.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AttentionTest {
    @Test
    void aWellThreadIsExcusedOnlyUntilTheNextFaultOrRequest() {
        Attention.Fault fault = new Attention.Fault();
        fault.set(true);
        try {
            Attention.excuseIf(() -> false);
            assertThat(Attention.wanted()).isTrue();
            assertThat(Attention.isExcused()).isFalse();

            Attention.excuseIf(() -> true);
            assertThat(Attention.isExcused()).isTrue();
            assertThat(CompletableFuture.supplyAsync(Attention::isExcused, Thread::startVirtualThread)
                            .join())
                    .isFalse();

            Attention.raise();
            boolean whileRaised = Attention.isExcused();
            Attention.lower();
            assertThat(whileRaised).isFalse();

            Attention.excuseIf(() -> {
                fault.set(true); // the thread dies just after it has looked
                return true;
            });
            assertThat(Attention.isExcused()).isFalse();
        } finally {
            fault.set(false);
        }
    }
}
