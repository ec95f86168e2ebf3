package dev.weft.thread.submission;

import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import dev.weft.thread.api.LogEntry;
import dev.weft.thread.change.SubmissionKeys;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a submission's log that one stored key has, for a tool that reads all keys.
 *
 * @param page its index, or for the head, the number of pages. A page that the head does not count is a leftover
 */
public record StoredLog(String id, boolean isHead, int page, List<LogEntry> entries) {
    /** Null unless the key is a page, or the head of a submission that has not ended. */
    public static @Nullable StoredLog maybeOf(SavedState stored) {
        Ref key = stored.ref();
        if (SubmissionKeys.isPage(key)) {
            LogReader page = new LogReader(1, _ -> stored.state(), Bytes.NONE);
            return new StoredLog(SubmissionKeys.idOf(key), false, SubmissionKeys.indexOf(key), listOf(page));
        }
        Head head = SubmissionKeys.isHead(key) ? Head.read(new In(stored.state()), false) : null;
        if (head == null || head.hasEnded()) {
            return null;
        }
        LogReader tail = new LogReader(0, _ -> Bytes.NONE, head.tail);
        return new StoredLog(SubmissionKeys.idOf(key), true, head.pages, listOf(tail));
    }

    private static List<LogEntry> listOf(Iterator<LogEntry> reader) {
        List<LogEntry> entries = new ArrayList<>();
        reader.forEachRemaining(entries::add);
        return entries;
    }
}
