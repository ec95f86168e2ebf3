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
        assertThat(millisAfter(2_000, Patience.FEW_MEMBERS)).isEqualTo(4_000);
    }

    @Test
    void itCountsThoughOldBytesAreReadAfterTheFirstTick() {
        silence.advance(PAUSE);
        silence.reset(TICK);
        assertThat(millisAfter(2_000, Patience.FEW_MEMBERS)).isEqualTo(4_000);
    }

    @Test
    void itIsForgottenOnceThePeerIsHeardLater() {
        silence.reset(PAUSE);
        silence.advance(TICK);
        silence.reset(TICK);
        assertThat(millisAfter(2_000, Patience.FEW_MEMBERS)).isEqualTo(2_000);
    }

    @Test
    void itDoesNotCountUntilAProbeHasGoneUnanswered() {
        silence.reset(PAUSE);
        long probe = NANOSECONDS.toMillis(Patience.MANY_MEMBERS.unansweredNanos);
        assertThat(millisAfter(probe + 450, Patience.MANY_MEMBERS)).isEqualTo(probe + 450);
        assertThat(millisAfter(50, Patience.MANY_MEMBERS)).isEqualTo(probe + 500 + 2_000);
    }

    private long millisAfter(long millis, Patience patience) {
        for (long left = MILLISECONDS.toNanos(millis); left > 0; left -= TICK) {
            silence.advance(TICK);
            silence.takeProbe(false, patience);
        }
        return NANOSECONDS.toMillis(silence.probedNanos());
    }
}
