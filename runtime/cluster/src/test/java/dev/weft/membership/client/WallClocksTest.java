package dev.weft.membership.client;

import static dev.weft.membership.Timing.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WallClocksTest {
    private static final long NOON = 1_800_000_000_000L;
    private static final long MONTH = 30 * 86_400_000L;

    @Test
    void noSingleClockMovesTheTime() {
        for (long error : new long[] {MONTH, -MONTH}) {
            WallClocks clocks = new WallClocks(3);
            clocks.read(0, NOON, 0);
            clocks.read(1, NOON + 5, 5 * MILLI);
            assertThat(clocks.medianMillis(NOON + error, 70 * MILLI)).isEqualTo(NOON + 70);
            clocks.read(1, NOON + error, 80 * MILLI);
            assertThat(clocks.medianMillis(NOON + 90, 90 * MILLI)).isEqualTo(NOON + 90);
            clocks.read(2, NOON + 90, 90 * MILLI);
            assertThat(clocks.medianMillis(NOON + error, 99 * MILLI))
                    .as("nor a whole machine's")
                    .isEqualTo(NOON + 99);
        }
    }
}
