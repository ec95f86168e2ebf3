package dev.weft.models.keep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.models.keep.protocol.Flaw;
import dev.weft.models.keep.protocol.Violation;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A change to the model shifts its seeds. {@code models/keep/run 5000 all} prints new ones to pin. */
class ModelTest {
    private static Map<String, Long> run(Scenario scenario, Flaw flaw, int seed) {
        Run run = new Run(scenario, flaw, seed);
        run.run();
        return run.world.counts;
    }

    @Test
    void keepsItsPromisesThroughEveryKindOfFault() {
        Set<String> events = new TreeSet<>();
        for (int seed = 0; seed < 10; seed++) {
            events.addAll(run(Scenario.ASSUMED, Flaw.NONE, seed).keySet());
        }
        assertThat(events)
                .contains(
                        "records replayed",
                        "changes of voters",
                        "hand-overs before opening",
                        "writes on loan",
                        "loans claimed after a failover",
                        "commits",
                        "logs salvaged",
                        "zones with old or empty disks",
                        "backup cuts");
    }

    /** The loss cannot be prevented. The judge holds it to its bounds. */
    @ParameterizedTest
    @CsvSource({"TWO_EMPTY_DISKS, 179", "TWO_OLD_DISKS, 1471"})
    void twoBadDisksCanCostASoundShardItsLastWrites(Scenario scenario, int seed) {
        assertThat(run(scenario, Flaw.NONE, seed)).containsKey(Run.GUEST_LOST);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void catches(Flaw flaw) {
        assertThatThrownBy(() -> run(Sweep.scenarioFor(flaw), flaw, seedThatCatches(flaw)))
                .isInstanceOf(Violation.class);
    }

    private static int seedThatCatches(Flaw flaw) {
        return switch (flaw) {
            case HEARS_THE_EVICTED -> 38;
            case LOGS_NO_GUESTS -> 3;
            case LOGS_GUESTS_LAST -> 40;
            case CLIENT_TAKES_RECORDS -> 16;
            case CLIENT_RELAYS_RECORDS -> 10;
            case HORIZON_BEFORE_ITS_VIEW -> 1009;
            case FORGETS_SAVED_GUESTS -> 1;
            case SUCCESSOR_IGNORES_GUESTS -> 22;
            case RESCUES_ONLY_SAVED_RECORDS -> 3;
            case RESCUES_WITHOUT_ANCESTORS -> 208;
            case TRUSTS_STALE_REPORTS -> 764;
            case SKIPS_UNREAD_LOGS -> 8;
            case SKIPS_ONE_EPOCH_MORE -> 52;
            case SETTLED_COUNTS_AS_READ -> 184;
            case REPLAYS_BELOW_THE_MARK -> 32;
            case SALVAGED_TERMS_COUNT_AS_WHOLE -> 10;
            case EVERY_SUCCESSOR_SERVES -> 19;
            case LOAN_WRITE_WITHOUT_SET -> 1;
            case SERVES_UNCLAIMED_OBJECTS -> 131;
            case SAVES_IN_ONE_ZONE -> 1082;
            case COPIES_WITHOUT_GUESTS -> 311;
            case MOVES_UNDER_ONE_QUORUM -> 413;
            case TRUSTS_RESTARTED_COPIES -> 6;
            case NAMES_ONLY_THE_LOST_LOG -> 179;
            case RELEASES_WITHOUT_DECISION -> 1;
            default -> 0;
        };
    }
}
