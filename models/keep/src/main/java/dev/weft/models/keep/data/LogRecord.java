package dev.weft.models.keep.data;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change to one key, as its home log made it.
 *
 * @param after the stamp of the key's previous record, or the home's saved stamp if that is higher
 * @param base the value that its delta applies to, or null for none. Only the judge reads it.
 * @param writes the releases that it saves, oldest first. There are several only if a borrower has sent them as one.
 */
public record LogRecord(
        long stamp, long round, long after, @Nullable Write base, List<Write> writes) {
    public Write value() {
        return writes.getLast();
    }

    public Key key() {
        return value().key();
    }

    public int home() {
        return key().shard();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LogRecord record && stamp == record.stamp && value() == record.value();
    }

    @Override
    public int hashCode() {
        return value().id();
    }
}
