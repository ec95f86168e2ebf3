package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PulseTest {
    @Test
    void lateTicksShowLoadButAPauseDoesNot() {
        Pulse paused = new Pulse(0);
        Pulse loaded = new Pulse(0);
        for (long tick = 1; tick <= 5; tick++) {
            paused.tick(tick * 600 * Limits.MILLI, false);
            loaded.tick(tick * 200 * Limits.MILLI, false);
        }
        assertThat(paused.isBusy()).isFalse();
        assertThat(loaded.isBusy()).isTrue();
    }
}
