package dev.weft.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class DialogueTest {
    private static final long SERVICE_NANOS = 30_000;

    private final Dialogue dialogue = new Dialogue();

    @Test
    void outlastsAStrayMessageAndEndsSoonAfterItsCallerHasStopped() {
        for (int i = 0; i < 100; i++) {
            dialogue.batchEnded(100_000, 1, 1);
        }
        dialogue.batchEnded(100_000, 2, 1);
        assertThat(dialogue.expectedNanos()).isGreaterThan(100_000);
        dialogue.batchEnded(100_000_000, 1, 0);
        dialogue.batchEnded(100_000_000, 1, 0);
        assertThat(dialogue.expectedNanos()).isZero();
    }

    @Test
    void independentCallsAreSeldomPolledForAtAnyRate() {
        Random random = new Random(1);
        for (double perSecond = 100; perSecond < 100_000; perSecond *= 1.5) {
            int polled = 0;
            long nextArrival = 0;
            long now = 0;
            for (int batch = 0; batch < 10_000; batch++) {
                long waited = Math.max(0, nextArrival - now);
                polled += waited > 0 && dialogue.expectedNanos() > 0 ? 1 : 0;
                now += waited + SERVICE_NANOS;
                int calls = 0;
                for (; nextArrival <= now; calls++) {
                    nextArrival += (long) (random.nextExponential() * 1e9 / perSecond);
                }
                dialogue.batchEnded(waited, calls, calls);
            }
            assertThat(polled).as("at %.0f a second", perSecond).isLessThan(500);
        }
    }
}
