package dev.weft.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** How a pause of this process counts towards a peer's silence. */
class SilenceTest {
    private static final long TICK = MILLISECONDS.toNanos(50);
    private static final long PAUSE = MILLISECONDS.toNanos(2_100);

    private final Silence silence = new Silence();

    @Test
    void itCountsThoughOldBytesAreReadBeforeTheFirstTick() {
        silence.reset(PAUSE);
        assertThat(millisAfter(2_000)).isEqualTo(4_000);
    }

    @Test
    void itCountsThoughOldBytesAreReadAfterTheFirstTick() {
        silence.advance(PAUSE);
        silence.reset(TICK);
        assertThat(millisAfter(2_000)).isEqualTo(4_000);
    }

    @Test
    void itIsForgottenOnceThePeerIsHeardLater() {
        silence.reset(PAUSE);
        silence.advance(TICK);
        silence.reset(TICK);
        assertThat(millisAfter(2_000)).isEqualTo(2_000);
    }

    @Test
    void itDoesNotCountUntilAProbeHasGoneUnanswered() {
        silence.reset(PAUSE);
        silence.addUnprobed(Silence.LONGEST_UNPROBED_NANOS);
        silence.beginProbing(false);
        assertThat(millisAfter(450)).isEqualTo(1_500 + 450);
        assertThat(millisAfter(50)).isEqualTo(1_500 + 500 + 2_000);
    }

    private long millisAfter(long millis) {
        for (long left = MILLISECONDS.toNanos(millis); left > 0; left -= TICK) {
            silence.advance(TICK);
            if (!silence.isProbing() && silence.wantsFirstProbe(false)) {
                silence.beginProbing(false);
            }
        }
        return NANOSECONDS.toMillis(silence.probedNanos());
    }
}
