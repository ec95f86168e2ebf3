package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.tests.harness.KnownBug;
import dev.weft.thread.base.Limits;
import dev.weft.thread.head.Progress;
import dev.weft.thread.head.Progress.Activity;
import org.junit.jupiter.api.Test;

/** Whether a thread whose every step is slow is reported to its origin before that gives it up. */
class SlowLoopTest {
    private static final long NEVER_PAUSED = -1;

    @Test
    void aLoopOfSlowSavesGetsOn() {
        assertThat(savesAreReported(600)).isTrue();
        assertThat(savesAreReported(1_300)).isTrue();
    }

    @Test
    @KnownBug(value = "slow-steps", failsWith = "Expecting value to be true but was false")
    void soDoesOneWhoseSavesTakeTwoSeconds() {
        assertThat(savesAreReported(2_000)).isTrue();
    }

    /** The pause slows one call, and the next still comes back marked. */
    @Test
    void onePauseOfItsCalleeFailsNoLoopOfSlowCalls() {
        Progress progress = new Progress();
        progress.beginProgress(0);
        long now = 0;
        for (int call = 0; !progress.endStretch(Activity.RUNTIME, now, NEVER_PAUSED); call++) {
            now += (call == 4 ? 830 : 430) * Limits.MILLI;
            progress.callReturned(now, NEVER_PAUSED, call == 4 || call == 5);
            progress.progressArrives(0, Activity.APPLICATION, now);
            assertThat(now).isLessThan(Limits.FAULT_TIMEOUT_NANOS);
        }
    }

    @Test
    void aSlowSaveAndThenAWaitForOthersAreNoLoop() {
        Progress progress = new Progress();
        long second = 1_000 * Limits.MILLI;
        progress.beginProgress(0);
        progress.noteWrite();
        progress.countSaveWait(0);
        progress.endStretch(Activity.RUNTIME, 0, NEVER_PAUSED);
        progress.endStretch(Activity.APPLICATION, second, NEVER_PAUSED);
        assertThat(progress.mayHaveWritten()).isFalse();

        progress.countWaitForOthers(second);
        progress.endStretch(Activity.RUNTIME, second, NEVER_PAUSED);
        assertThat(progress.endStretch(Activity.APPLICATION, 2 * second, NEVER_PAUSED))
                .isFalse();
    }

    private static boolean savesAreReported(long eachMillis) {
        Progress progress = new Progress();
        progress.beginProgress(0);
        long each = eachMillis * Limits.MILLI;
        for (long now = 0; now + each < Limits.FAULT_TIMEOUT_NANOS; now += each) {
            progress.countSaveWait(now);
            progress.endStretch(Activity.RUNTIME, now, NEVER_PAUSED);
            if (progress.endStretch(Activity.APPLICATION, now + each, NEVER_PAUSED)) {
                return true;
            }
        }
        return false;
    }
}
