package dev.weft.thread.fencing;

import static dev.weft.thread.base.Limits.MILLI;
import static dev.weft.thread.base.Limits.STUCK_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CrowdTest {
    private long now = -5 * MILLI;
    private final Crowd crowd = new Crowd(now);

    @Test
    void itMovesWhileThreadsStopQuicklyAndNotForLongAfter() {
        for (int i = 0; i < 10_000; i++, now += MILLI) {
            crowd.stopped(now, 0);
            assertThat(crowd.isMoving(now + MILLI)).isTrue();
        }
        assertThat(crowd.isMoving(now + STUCK_NANOS)).isFalse();
    }

    @Test
    void threadsThatComeOutOneByOneAreNoCrowd() {
        for (int i = 0; i < 100; i++, now += 50 * MILLI) {
            assertThat(crowd.isMoving(now)).isFalse();
            crowd.stopped(now, 0);
        }
    }

    @Test
    void laterDeathsKeepNoStuckThreadOffTheList() {
        for (long began = now; now - began < 5_000 * MILLI; now += MILLI) {
            crowd.stopped(now, now - began);
        }
        assertThat(crowd.isMoving(now)).isFalse();
    }

    @Test
    void onlyManyThreadsGetTimeAfterTheLastNodeHasNoticed() {
        crowd.heldUp(now, 1);
        assertThat(crowd.isMoving(now + 10 * MILLI)).isFalse();
        crowd.heldUp(now, 5_000);
        assertThat(crowd.isMoving(now + STUCK_NANOS - 1)).isTrue();
    }
}
