package dev.weft.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.wire.Allocation;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import org.junit.jupiter.api.Test;

class OutboxTest {
    private final Outbox outbox = new Outbox();
    private final Out frame = new Out(1_000);
    private final Writable message = out -> out.skip(500);
    private long acknowledged;

    @Test
    void aLaneThatIsNeverQuiteAcknowledgedNeedsNoMoreMemory() {
        sendWithAcknowledgementsOneBehind(20);
        assertThat(Allocation.of(() -> sendWithAcknowledgementsOneBehind(10_000)))
                .isLessThan(Wire.FRAGMENT_BYTES);
    }

    @Test
    void norDoesOneWhoseLargeMessagesAreAcknowledgedInBursts() {
        Writable large = out -> out.skip(Wire.FRAGMENT_BYTES - 2_000);
        Runnable burst = () -> {
            for (int i = 0; i < 6; i++) {
                outbox.add(1, large);
            }
            acknowledged += outbox.backlog();
            outbox.acknowledge(acknowledged);
        };
        burst.run();
        burst.run();
        assertThat(Allocation.of(burst)).isLessThan(Wire.FRAGMENT_BYTES);
    }

    private void sendWithAcknowledgementsOneBehind(int messages) {
        for (int i = 0; i < messages; i++) {
            long before = outbox.backlog();
            outbox.add(1, message);
            frame.truncate(0);
            outbox.sendFragment(frame, 0);
            acknowledged += before;
            outbox.acknowledge(acknowledged);
        }
    }
}
