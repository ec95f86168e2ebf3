package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.LogRecord;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Rule 5: the records that a member has written, received or found. One that it has forgotten is saved. */
final class Pool {
    private final Set<LogRecord> remembered = new LinkedHashSet<>();

    /** For each record that is not known to be saved, a set that has it and its open ancestors. */
    private final Map<LogRecord, List<LogRecord>> cameIn = new HashMap<>();

    boolean isEmpty() {
        return remembered.isEmpty();
    }

    Collection<LogRecord> remembered() {
        return remembered;
    }

    boolean isOpen(LogRecord record) {
        return cameIn.containsKey(record);
    }

    List<LogRecord> open(Collection<LogRecord> set) {
        return set.stream().filter(this::isOpen).toList();
    }

    /** Includes the record's open ancestors. */
    List<LogRecord> companions(LogRecord record) {
        return open(cameIn.getOrDefault(record, List.of()));
    }

    void take(Collection<LogRecord> set) {
        List<LogRecord> copy = List.copyOf(set);
        for (LogRecord record : copy) {
            if (remembered.add(record)) {
                cameIn.put(record, copy);
            }
        }
    }

    /** As {@link #take}, when the cache that finds duplicates misses. The records then count as open again. */
    void takeAsNew(Collection<LogRecord> set) {
        set.forEach(this::forget);
        take(set);
    }

    void found(Collection<LogRecord> guests) {
        remembered.addAll(guests);
        saved(guests);
    }

    void saved(Collection<LogRecord> records) {
        records.forEach(cameIn::remove);
    }

    void forget(LogRecord record) {
        remembered.remove(record);
        cameIn.remove(record);
    }

    void forgetIf(Predicate<LogRecord> test) {
        remembered.removeIf(test);
        cameIn.keySet().removeIf(test);
    }
}
