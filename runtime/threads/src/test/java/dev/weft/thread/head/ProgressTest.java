package dev.weft.thread.head;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.base.Limits;
import org.junit.jupiter.api.Test;

class ProgressTest {
    /** The report would extend the call's voucher, and so keep its error back beyond 5 s. */
    @Test
    void aPauseThatGoesUnnoticedIsNoWork() {
        long thawed = -Limits.START_WAIT_NANOS;
        Progress head = new Progress();
        head.beginProgress(0);
        assertThat(head.hasLasted(Limits.UNNOTICED_PAUSE_NANOS, thawed)).isFalse();
        assertThat(head.hasLasted(Limits.UNNOTICED_PAUSE_NANOS + Limits.TICK_NANOS, thawed))
                .isTrue();
    }
}
