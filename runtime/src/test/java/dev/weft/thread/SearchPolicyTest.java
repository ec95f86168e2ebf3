package dev.weft.thread;

import static dev.weft.thread.Limits.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SearchPolicyTest {
    private final SearchPolicy policy = new SearchPolicy(0);

    @Test
    void theWaitFollowsTheUsualRoundTripWithinItsBounds() {
        assertThat(waitAfterAnswersIn(MILLI)).isEqualTo(40 * MILLI);
        assertThat(waitAfterAnswersIn(16 * MILLI)).isBetween(60 * MILLI, 64 * MILLI);
        assertThat(waitAfterAnswersIn(90 * MILLI)).isEqualTo(100 * MILLI);
    }

    private long waitAfterAnswersIn(long nanos) {
        IntStream.range(0, 100).forEach(_ -> policy.answeredIn(nanos));
        return policy.waitNanos();
    }

    @Test
    void ifEveryInterruptIsSlowTheCopiesKeepToTheBudget() {
        int copies = 0;
        for (long now = 0; now < 100_000 * MILLI; now += MILLI) {
            copies += policy.allows(4, false, now) ? 4 : 0;
            copies += policy.allows(14, true, now) ? 14 : 0;
        }
        assertThat(copies).isBetween(50_000, 50_000 + 4_096);
    }

    @Test
    void wideSearchesLeaveRoomForNarrowOnes() {
        assertThat(IntStream.range(0, 1_000).filter(_ -> policy.allows(14, true, 0)))
                .hasSize(2_048 / 14);
        assertThat(policy.allows(2_048, false, 0)).isTrue();
    }
}
