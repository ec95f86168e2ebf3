package dev.weft.check.judge;

import dev.weft.check.record.Event;
import dev.weft.check.record.Event.Cause;
import dev.weft.check.record.Event.Kind;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LimitRulesTest extends PlantedRecord {
    /** The signal is due between 100 and 101 ms. */
    @ParameterizedTest
    @CsvSource({
        "DEADLINE,     1,  10, 301,",
        "DEADLINE,     1, 900, 900,",
        "DEADLINE,     1,  10, 302, LIMITS",
        "DEADLINE,     1,  10,  99, WITHIN",
        "DEADLINE,     2,  10, 110, WITHIN",
        "PARENT_ENDED, 0,  10, 110, FORK",
        "PARENT_ENDED, 1,  10,  99, FORK"
    })
    void aSignalComesOnceAndOnTime(Cause cause, int count, long arrived, long raised, Rule broken) throws IOException {
        op(Kind.LIMIT, 0, 1_000, op -> List.of(limited(op, cause, count, arrived, raised)));
        assertOnly(broken);
    }

    @ParameterizedTest
    @CsvSource({"1, 900,", "2, 900, WITHIN", "1, 99, WITHIN"})
    void aFaultExcusesOnlyLateness(int count, long raised, Rule broken) throws IOException {
        fault(50, 800, "paused client-1");
        op(Kind.LIMIT, 0, 1_000, op -> List.of(limited(op, Cause.DEADLINE, count, 10, raised)));
        assertOnly(broken);
    }

    /** The limit is at 100 ms. */
    @ParameterizedTest
    @CsvSource({
        " 50, true,  1, false,",
        "300, false, 0, false,",
        "301, false, 0, false, LIMITS",
        " 99, false, 0, false, TRYLOCK",
        "110, false, 1, false, TRYLOCK",
        "110, false, 0, true,  TRYLOCK",
        " 50, true,  0, false, TRYLOCK"
    })
    void aTryLockRunsItsBodyOrWaitsOutItsLimit(long returned, boolean entered, int runs, boolean held, Rule broken)
            throws IOException {
        op(Kind.HOLD, 0, 400, op -> List.of(new Event.Tried(op, at(100), at(returned), entered, runs, held)));
        assertOnly(broken);
    }

    private static Event limited(long op, Cause cause, int count, long arrived, long raised) {
        return new Event.Limited(op, cause, count, at(100), at(101), at(arrived), at(raised));
    }

    private void assertOnly(Rule broken) throws IOException {
        assertBroken(broken == null ? new Rule[0] : new Rule[] {broken});
    }
}
