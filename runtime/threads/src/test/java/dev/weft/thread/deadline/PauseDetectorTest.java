package dev.weft.thread.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.base.Limits;
import org.junit.jupiter.api.Test;

class PauseDetectorTest {
    @Test
    void aPauseIsLeftOutOfTheTimeEvenBeforeATickHasNoticedIt() {
        PauseDetector pauses = new PauseDetector(0);
        long thawed = 20 * Limits.TICK_NANOS;
        assertThat(pauses.withoutPauses(thawed)).isZero();
        pauses.tick(thawed, false);
        assertThat(pauses.withoutPauses(thawed + 1)).isOne();
    }

    @Test
    void lateTicksShowLoadButAPauseDoesNot() {
        PauseDetector paused = new PauseDetector(0);
        PauseDetector loaded = new PauseDetector(0);
        for (long tick = 1; tick <= 5; tick++) {
            paused.tick(tick * 600 * Limits.MILLI, false);
            loaded.tick(tick * 200 * Limits.MILLI, false);
        }
        assertThat(paused.isBusy()).isFalse();
        assertThat(loaded.isBusy()).isTrue();
    }

    @Test
    void aLoopThatReadsMessagesBetweenItsLateTicksIsBusyAndNotPaused() {
        PauseDetector overloaded = new PauseDetector(0);
        long now = 0;
        for (int step = 1; step <= 30; step++) {
            now += Limits.TICK_NANOS;
            overloaded.runs(now);
            if (step % 6 == 0) {
                overloaded.tick(now, false);
            }
        }
        assertThat(overloaded.isBusy()).isTrue();
        assertThat(overloaded.withoutPauses(now)).isEqualTo(now);
    }

    @Test
    void threadsThatQueueThroughPausesShowNoLoad() {
        PauseDetector stuttering = new PauseDetector(0);
        for (long tick = 1; tick <= 10; tick++) {
            stuttering.tick(tick * 700 * Limits.MILLI, true);
        }
        assertThat(stuttering.isBusy()).isFalse();
    }
}
