package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdmissionTest {
    private static final int FLOOD = 1_000;

    private long now = -7 * Limits.MILLI;
    private final Admission admission = new Admission(now);

    /** Offers that many starts in each millisecond, and returns how many were let in. */
    private int offer(int perMilli, int millis) {
        int admitted = 0;
        for (int i = 0; i < millis; i++, now += Limits.MILLI) {
            for (int j = 0; j < perMilli && admission.admits(now); j++) {
                admission.started();
                admitted++;
            }
        }
        return admitted;
    }

    @Test
    void aBurstIsNotHeldBackWhileAllIsWell() {
        assertThat(offer(FLOOD, 100)).isEqualTo(100 * FLOOD);
    }

    @Test
    void nothingStartsJustAfterAWarning() {
        offer(8, 5_000);
        admission.overloaded(now);
        assertThat(offer(8, 15)).isZero();
        assertThat(offer(8, 100)).isGreaterThan(700);
    }

    @Test
    void retriesAfterAFailureComeAtLittleOverTheUsualRate() {
        offer(8, 10_000);
        admission.failed(now);
        assertThat(offer(FLOOD, 100)).isBetween(8 * 100, 3 * 8 * 100);
    }

    @Test
    void aPauseForAFailoverDoesNotMakeItForgetTheUsualRate() {
        offer(8, 10_000);
        offer(0, 2_000);
        admission.failed(now);
        assertThat(offer(8, 100)).isEqualTo(8 * 100);
    }

    @Test
    void theLimitEnds() {
        admission.overloaded(now);
        offer(0, 6_000);
        assertThat(offer(FLOOD, 10)).isEqualTo(10 * FLOOD);
    }
}
