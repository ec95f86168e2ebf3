package dev.weft.check.judge;

import dev.weft.check.record.Event;
import dev.weft.check.record.Event.Kind;
import dev.weft.check.record.Ids;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedRulesTest extends PlantedRecord {
    /** The cell has had the writes 17 and 33, and the feed has given the first with the version 50. */
    @ParameterizedTest
    @CsvSource({
        "60, 2, 33, 0, true",
        "50, 1, 17, 0, true",
        "60, 1, 17, 0, true",
        "50, 2, 33, 0, false",
        "40, 0, 0, 0, false",
        "60, 0, 0, 0, false",
        "60, 2, 49, 0, false",
        "60, 3, 49, 0, false",
        "60, 1, 17, 32, false"
    })
    void aCellsStatesAreRealAndComeInOrder(long version, long count, long write, long holder, boolean isRight)
            throws IOException {
        long digest = Ids.digest(Ids.digest(0, 17), 33);
        op(
                Kind.SWEEP,
                0,
                1,
                op -> List.of(
                        new Event.Saw(op, 0, 2, 33, false, 1, new long[] {17, 0, 0, 33, 0, 0}),
                        new Event.Swept(op, 0, 2, digest)));
        events.add(new Event.Fed("Cell", "0", 50, 1, 17, 0));
        events.add(new Event.Fed("Cell", "0", version, count, write, holder));
        assertBroken(isRight ? new Rule[0] : new Rule[] {Rule.FEED});
    }

    @Test
    void aReaderMustEndWithWhatAScanGives() throws IOException {
        events.add(new Event.Compared("Logbook[a]", "State[count=1]", "null"));
        assertBroken(Rule.FEED);
    }

    @Test
    void noFaultMayFailAReader() throws IOException {
        fault(0, 800, "killed node-2");
        events.add(new Event.ReaderThrew("Cell: ThreadFailedError"));
        assertBroken(Rule.FEED);
    }
}
