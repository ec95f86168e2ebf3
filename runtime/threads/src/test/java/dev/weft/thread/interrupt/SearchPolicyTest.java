package dev.weft.thread.interrupt;

import static dev.weft.thread.base.Limits.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.interrupt.SearchPolicy.Clue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SearchPolicyTest {
    private final SearchPolicy policy = new SearchPolicy(0);

    @Test
    void theWaitFollowsTheUsualRoundTripWithinItsBounds() {
        assertThat(waitAfterAnswersIn(MILLI)).isEqualTo(30 * MILLI);
        assertThat(waitAfterAnswersIn(12 * MILLI)).isBetween(45 * MILLI, 48 * MILLI);
        assertThat(waitAfterAnswersIn(90 * MILLI)).isEqualTo(60 * MILLI);
    }

    private long waitAfterAnswersIn(long nanos) {
        IntStream.range(0, 100).forEach(_ -> policy.answeredIn(nanos));
        return policy.waitNanos(400);
    }

    @Test
    void amongAFewNodesNeitherLoadNorEarlierRoundsPutARoundOff() {
        waitAfterAnswersIn(90 * MILLI);
        assertThat(policy.waitNanos(8)).isEqualTo(30 * MILLI);
        assertThat(IntStream.range(0, 10_000)).allMatch(_ -> policy.allowsRound(8, 256, Clue.PLACE_SILENT, 0));
    }

    @Test
    void ifEveryInterruptIsSlowTheBroadcastsKeepToTheBudget() {
        int packets = 0;
        for (long now = 0; now < 100_000 * MILLI; now += MILLI) {
            for (Clue clue : Clue.values()) {
                packets += policy.allowsRound(400, 10, clue, now) ? 400 : 0;
            }
        }
        assertThat(packets).isBetween(50_000, 50_000 + 8_192);
    }

    @Test
    void broadcastsThatWillHardlyHelpLeaveRoomForTheOthers() {
        assertThat(roundsAllowed(Clue.NOT_YET_LATE)).isZero();
        assertThat(roundsAllowed(Clue.PLACE_SILENT)).isEqualTo(2);
        assertThat(roundsAllowed(Clue.PLACE_UNKNOWN)).isEqualTo(8);
        assertThat(roundsAllowed(Clue.TRACKER_SILENT)).isEqualTo(10);
    }

    private long roundsAllowed(Clue clue) {
        return IntStream.range(0, 100)
                .filter(_ -> policy.allowsRound(400, 1, clue, 0))
                .count();
    }

    @Test
    void aFullBucketPaysForARoundInAClusterOfAnySize() {
        assertThat(policy.allowsRound(10_000, 256, Clue.PLACE_SILENT, 0)).isTrue();
        assertThat(policy.allowsRound(10_000, 1, Clue.TRACKER_SILENT, 0)).isFalse();
    }
}
