package dev.weft.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class BeatsTest {
    @Test
    void aChoreIsDueOnTheFirstBeatAfterItsDelay() {
        Random random = new Random(1);
        for (int i = 0; i < 10_000; i++) {
            long now = random.nextLong() >> 2;
            long delay = random.nextLong(-100_000_000, 100_000_000);
            long least = Math.max(0, delay);
            long stretched = Beats.stretch(now, delay);
            assertThat(stretched).isBetween(least, least + Beats.APART_NANOS - 1);
            assertThat((now + stretched) % Beats.APART_NANOS).isZero();
        }
    }
}
