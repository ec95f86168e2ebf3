package dev.weft.check.judge;

import dev.weft.check.record.Event;
import dev.weft.check.record.RecordFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** What one process's feeds gave. No fault excuses anything. {@link CellHistory} judges whether a cell's states were real. */
final class FeedRules {
    private final Verdict verdict;

    /** By object. */
    private final Map<String, Event.Fed> last = new HashMap<>();

    private FeedRules(Verdict verdict) {
        this.verdict = verdict;
    }

    static void judge(Path file, Verdict verdict) throws IOException {
        RecordFile.read(file, new FeedRules(verdict)::judge);
    }

    private void judge(Event event) {
        switch (event) {
            case Event.Fed fed -> judgeChange(fed);
            case Event.Compared(String object, String fed, String scanned) ->
                verdict.check(
                        Rule.FEED,
                        fed.equals(scanned),
                        () -> "a reader ended with %s for %s, but a scan gave %s".formatted(fed, object, scanned));
            case Event.ReaderThrew(String error) ->
                verdict.violated(Finding.Kind.UNEXPLAINED, Rule.FEED, () -> "a reader threw, of " + error);
            default -> {}
        }
    }

    private void judgeChange(Event.Fed fed) {
        Event.Fed before = last.put(fed.type() + " " + fed.key(), fed);
        verdict.check(
                Rule.FEED,
                before == null || fed.version() > before.version() || fed.equals(before),
                () -> "a feed gave " + fed + " after " + before);
        if (fed.holder() != 0) {
            verdict.violated(Rule.FEED, () -> "a feed gave a state from the middle of a hold: " + fed);
        }
    }
}
