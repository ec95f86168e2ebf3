package dev.weft.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.check.record.Event;
import dev.weft.check.record.Event.Kind;
import dev.weft.check.record.Event.Outcome;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlowRulesTest extends PlantedRecord {
    @BeforeEach
    void slowTheOwner() {
        events.add(new Event.Ready(at(0)));
        owner(0, "node-2");
        fault(40_000, 54_000, "slowed node-2");
    }

    @Test
    void aSlowNodeIsRelieved() throws IOException {
        owner(44_000, "node-3");
        Verdict verdict = judge();
        assertThat(verdict.broken()).isEmpty();
        assertThat(verdict.worst(Rule.SLOW)).hasSeconds(4);
    }

    @Test
    void itMayNotKeepItsShards() throws IOException {
        assertBroken(Rule.SLOW);
    }

    @Test
    void itExcusesNoFailureAndNoEviction() throws IOException {
        owner(44_000, "node-3");
        op(Kind.PLAN, 41_000, 42_000, Outcome.FAILED, _ -> List.of());
        events.add(new Event.Evicted("node-2", at(43_000), "its lease has run out"));
        assertBroken(Rule.PROGRESS, Rule.HEALTH);
    }
}
