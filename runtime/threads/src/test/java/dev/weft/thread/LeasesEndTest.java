package dev.weft.thread;

import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.loop.Attention;
import dev.weft.thread.base.Limits;
import org.junit.jupiter.api.Test;

class LeasesEndTest {
    /** Clocks that drift can use up all of the controllers' extra wait, which leaves no time for another tick. */
    @Test
    void runningCodeLooksAtTheLeaseBeforeThatEnds() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.method = _ -> {
                node.leaseLeftNanos = 5 * Limits.TICK_NANOS;
                node.awaitTicks(2);
                return (byte) (Attention.wanted() && !Attention.isExcused() ? 1 : 0);
            };
            assertThat(ended(node.call()).value()).isEqualTo((byte) 1);
        }
    }
}
