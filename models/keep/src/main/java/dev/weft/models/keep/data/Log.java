package dev.weft.models.keep.data;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A shard's log up to one entry, as the state that it gives. Immutable: each entry makes another. */
public final class Log {
    public static final Log EMPTY = new Log();

    private @Nullable Log previous;
    private long stamp;
    private long mark;
    private Map<Integer, Long> cuts = Map.of();
    private Map<Key, Write> values = Map.of();
    private Set<LogRecord> guests = Set.of();
    private BitSet history = new BitSet();

    private Log() {}

    public long stamp() {
        return stamp;
    }

    public Log withoutLastEntry() {
        return Objects.requireNonNullElse(previous, this);
    }

    /** No guest at or below this stamp may be replayed (rule 8). */
    public long mark() {
        return mark;
    }

    /** The last surviving stamp of a past term. */
    public long cut(int term) {
        return cuts.getOrDefault(term, 0L);
    }

    public @Nullable Write value(Key key) {
        return values.get(key);
    }

    public Set<LogRecord> guests() {
        return guests;
    }

    /** The IDs of the writes that have been applied. Only the judge reads them. */
    public BitSet history() {
        return history;
    }

    public Log start(int term) {
        Log next = next();
        next.cuts = new HashMap<>(cuts);
        next.cuts.put(Pair.first(stamp), stamp);
        next.stamp = Pair.of(term, 0);
        return next;
    }

    public Log apply(LogRecord record) {
        Log next = next();
        next.values = new HashMap<>(values);
        next.values.put(record.key(), record.value());
        next.history = (BitSet) history.clone();
        record.writes().forEach(write -> next.history.set(write.id()));
        return next;
    }

    /** One entry applies the guests and raises the mark to this term's start. */
    public Log open(List<LogRecord> replayed) {
        Log next = next();
        for (LogRecord guest : replayed) {
            next = next.apply(guest);
        }
        next.previous = this;
        next.stamp = stamp + 1;
        next.mark = Pair.of(Pair.first(stamp), 0);
        return next;
    }

    public Log withGuests(Collection<LogRecord> added) {
        Log next = next();
        next.guests = new LinkedHashSet<>(guests);
        next.guests.addAll(added);
        return next;
    }

    public Log withoutGuests(Predicate<LogRecord> dropped) {
        Log next = withGuests(List.of());
        next.guests.removeIf(dropped);
        return next;
    }

    /** A faulty copy of this log, with the same stamp. */
    public Log lacking(Set<LogRecord> leftOut) {
        Log copy = withoutGuests(leftOut::contains);
        copy.stamp = stamp;
        copy.previous = previous;
        return copy;
    }

    private Log next() {
        Log next = new Log();
        next.previous = this;
        next.stamp = stamp + 1;
        next.mark = mark;
        next.cuts = cuts;
        next.values = values;
        next.guests = guests;
        next.history = history;
        return next;
    }
}
