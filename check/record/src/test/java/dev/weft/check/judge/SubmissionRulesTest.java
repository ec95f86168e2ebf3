package dev.weft.check.judge;

import dev.weft.check.record.Event;
import dev.weft.check.record.Event.Kind;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubmissionRulesTest extends PlantedRecord {
    /** It may have had two attempts, and its steps add up to 7. No fault excuses anything. */
    @ParameterizedTest
    @CsvSource({
        "2, 0, 0, 1, 7, true",
        "1, 0, 0, 0, 0, true",
        "3, 0, 0, 1, 7, false",
        "2, 1, 0, 1, 7, false",
        "2, 0, 1, 1, 7, false",
        "2, 0, 0, 2, 7, false",
        "2, 0, 0, 0, 7, false",
        "2, 0, 0, 2, 0, false",
        "2, 0, 0, 1, 8, false"
    })
    void aSubmissionsLogbookMustFitItsOutcome(
            int attempts, int overlaps, int reruns, int charges, long result, boolean isRight) throws IOException {
        fault(50, 800, "paused client-1");
        op(
                Kind.SUBMIT,
                0,
                1_000,
                op -> List.of(new Event.Submitted(op, attempts, 2, overlaps, reruns, charges, result, 7)));
        assertBroken(isRight ? new Rule[0] : new Rule[] {Rule.SUBMIT});
    }
}
