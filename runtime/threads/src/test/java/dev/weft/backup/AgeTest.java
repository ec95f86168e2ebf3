package dev.weft.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.membership.Restoration;
import dev.weft.membership.protocol.ClusterView;
import dev.weft.model.Stamp;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class AgeTest {
    private static final Instant TAKEN = Instant.parse("2027-03-01T12:00:00Z");
    private static final Age BACKUP = Age.of(ClusterView.EMPTY, TAKEN);

    @Test
    void aLaterRestoreOfTheSameFileBeginsAboveAnEarlierOne() {
        Instant nextDay = TAKEN.plus(Duration.ofDays(1));
        Age first = BACKUP.grownTo(nextDay);
        Age second = BACKUP.grownTo(nextDay.plus(Duration.ofMinutes(10)));
        assertThat(second.epoch() - first.epoch()).isEqualTo(600_000_000);
        assertThat(second.term() - first.term()).isGreaterThan(60);
    }

    /** A change of a primary takes 2^28 tokens. */
    @Test
    void theFirstTokenOfAnOldBackupRisesByManyChangesEachSecondAndStaysBelowTheTerms() {
        Instant late = TAKEN.plus(Duration.ofDays(3_650));
        long first = BACKUP.firstTokenAt(late);
        assertThat(BACKUP.firstTokenAt(late.plusSeconds(1)) - first).isGreaterThan(7L << 28);
        int term = BACKUP.grownTo(late).term() + Restoration.TERM_MARGIN;
        assertThat(first).isBetween(Stamp.of(term, 0), Stamp.of(term + 1, 0));
    }

    @Test
    void aClockThatIsBehindLowersNothing() {
        assertThat(BACKUP.grownTo(Instant.EPOCH)).isEqualTo(BACKUP);
    }

    @Test
    void aClockThatWouldUseUpTheTokensIsRefused() {
        assertThatThrownBy(() -> BACKUP.grownTo(Instant.parse("3000-01-01T00:00:00Z")))
                .hasMessageContaining("clock");
    }
}
