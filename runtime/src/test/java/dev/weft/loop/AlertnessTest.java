package dev.weft.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AlertnessTest {
    private static final long STEP_NANOS = 100_000;

    @Test
    void loneThreadsKeepTheLoopAwakeForAboutAFifthOfTheTime() {
        Alertness alertness = new Alertness(0);
        int awake = 0;
        for (int step = 0; step < 100_000; step++) {
            alertness.loneLeft(step * STEP_NANOS);
            awake += alertness.expectsAny(step * STEP_NANOS) ? 1 : 0;
        }

        assertThat(awake).isBetween(18_000, 22_000);
        assertThat(alertness.expectsAny(101_000 * STEP_NANOS)).isFalse();
    }
}
