package dev.weft.thread.submission;

import dev.weft.thread.api.LogEntry;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.IntFunction;

/** Goes through a submission's log, and keeps one page of it at a time. No page is empty. */
final class LogReader implements Iterator<LogEntry> {
    private final int pages;
    private final IntFunction<byte[]> fetch;
    private byte[] tail;
    private int nextPage;
    private In rest = new In(Bytes.NONE);

    LogReader(int pages, IntFunction<byte[]> fetch, byte[] tail) {
        this.pages = pages;
        this.fetch = fetch;
        this.tail = tail;
    }

    @Override
    public boolean hasNext() {
        return rest.remaining() > 0 || nextPage < pages || tail.length > 0;
    }

    @Override
    public LogEntry next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        if (rest.remaining() == 0 && nextPage < pages) {
            rest = Head.requireVersion(new In(fetch.apply(nextPage++)));
        } else if (rest.remaining() == 0) {
            rest = new In(tail);
            tail = Bytes.NONE;
        }
        LogEntry entry = LogEntry.read(rest);
        if (rest.remaining() == 0) {
            rest.reset(Bytes.NONE, 0, 0);
        }
        return entry;
    }
}
