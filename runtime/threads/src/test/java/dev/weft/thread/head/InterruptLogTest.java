package dev.weft.thread.head;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.ThreadId;
import dev.weft.thread.message.Interrupt;
import dev.weft.wire.Bytes;
import org.junit.jupiter.api.Test;

class InterruptLogTest {
    private final InterruptLog log = new InterruptLog();

    private static Interrupt from(long sender, long number) {
        return new Interrupt(new ThreadId(1, 1), sender, number, Bytes.NONE, Interrupt.Leg.TO_HEAD);
    }

    @Test
    void neitherACopyNorAnOvertakenInterruptIsRaised() {
        assertThat(log.markRaised(from(7, 2))).isTrue();
        assertThat(log.markRaised(from(7, 2))).isFalse();
        assertThat(log.markRaised(from(7, 1))).isFalse();
        assertThat(log.markRaised(from(8, 1))).as("another sender's").isTrue();
        assertThat(log.markRaised(from(7, 3))).isTrue();
    }

    @Test
    void theNextMemberKnowsWhatWasRaised() {
        log.markRaised(from(7, 2));
        InterruptLog next = new InterruptLog();
        next.arrive(log.raised());
        assertThat(next.markRaised(from(7, 2))).isFalse();
    }

    @Test
    void oneCopyIsKeptUntilTheHeadIsBack() {
        assertThat(log.keep(from(7, 1))).isTrue();
        assertThat(log.keep(from(7, 1).on(Interrupt.Leg.TO_CHAIN))).isFalse();
        assertThat(log.takeKept()).containsExactly(from(7, 1));
        assertThat(log.hasKept()).isFalse();
    }
}
