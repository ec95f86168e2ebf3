package dev.weft.check.judge;

import dev.weft.check.record.Event;
import dev.weft.check.record.Event.Fate;
import dev.weft.check.record.Event.Kind;
import dev.weft.check.record.Ids;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of bookings and of large cells. No fault excuses anything. */
class BookingRulesTest extends PlantedRecord {
    @ParameterizedTest
    @CsvSource({
        "COMMITTED, 2, true",
        "COMMITTED, 1, false",
        "COMMITTED, 0, false",
        "UNDONE, 0, true",
        "UNDONE, 1, false",
        "UNDONE, 2, false",
        "OPEN, 0, true",
        "OPEN, 1, false",
        "OPEN, 2, true"
    })
    void theWritesThatSurviveMustFitWhatTheClientWasTold(Fate fate, int survivors, boolean isRight) throws IOException {
        fault(50, 800, "killed node-2");
        long booking = Ids.operation(1, 1);
        op(Kind.BOOKING, 0, 1_000, op -> List.of(new Event.Booked(op, booking, 2, fate)));
        for (int step = 1; step <= survivors; step++) {
            int cell = step;
            long write = Ids.write(booking, step);
            op(
                    Kind.SWEEP,
                    2_000,
                    2_001,
                    op -> List.of(
                            new Event.Saw(op, cell, 1, write, false, 1, new long[] {write, 0, 0}),
                            new Event.Swept(op, cell, 1, Ids.digest(0, write))));
        }
        assertBroken(isRight ? new Rule[0] : new Rule[] {Rule.HOTKEY});
    }

    /** The booking is declined in cell 1, between 1,000 and 1,100 ms. */
    @ParameterizedTest
    @CsvSource({
        "PLAN, 1, 1050, 1200, true",
        "PLAN, 2, 1050, 1200, false",
        "PLAN, 1, 1150, 1200, false",
        "PLAN, 1, 900, 950, false",
        "PLAN, 1, 1050, 6200, false",
        "HOLD, 1, 1050, 1200, false"
    })
    void anUndoingMayFailOnlyAPlanThatIsInItsCell(Kind kind, int cell, long from, long to, boolean isRight)
            throws IOException {
        op(
                Kind.BOOKING,
                1_000,
                1_100,
                op -> List.of(new Event.Booked(op, op, 2, Fate.UNDONE), calls(op, Ids.object("a.Cell", "7:1"))));
        long op = Ids.operation(2, 1);
        events.add(new Event.Began(op, kind, at(from), ""));
        events.add(new Event.Ended(
                op,
                at(to),
                Event.Outcome.FAILED,
                "thread 3-4 failed: it was inside a.Cell[7:" + cell + "] when writes there were undone"));
        assertBroken(isRight ? new Rule[0] : new Rule[] {Rule.PROGRESS});
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLargeCellsPartsMustFitTheirHash(boolean isWhole) throws IOException {
        fault(50, 800, "killed node-2");
        op(Kind.PLAN, 0, 1_000, op -> List.of(new Event.Hashed(op, 2, isWhole)));
        assertBroken(isWhole ? new Rule[0] : new Rule[] {Rule.PATCH});
    }
}
