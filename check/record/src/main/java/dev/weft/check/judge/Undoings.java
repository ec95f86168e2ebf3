package dev.weft.check.judge;

import dev.weft.check.record.Event;
import dev.weft.check.record.Ids;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * When bookings were declined in each cell. That replaces the cell's journal, so by the third rule of transactions it may fail a plan
 * that has left the monitor, but is still in the cell. No other thread may fail without a fault.
 */
final class Undoings {
    private static final Pattern ERROR =
            Pattern.compile("it was inside (\\S+)\\[(\\S+)] when writes there were undone");

    private record Stretch(long from, long to) {}

    private final Map<Long, List<Stretch>> byObject = new HashMap<>();
    private final long clockError;

    Undoings(long clockError) {
        this.clockError = clockError;
    }

    void add(Operation op) {
        if (op.events().stream()
                .anyMatch(event -> event instanceof Event.Booked booked && booked.fate() == Event.Fate.UNDONE)) {
            for (long object : op.objects()) {
                byObject.computeIfAbsent(object, _ -> new ArrayList<>())
                        .add(new Stretch(op.from() - clockError, op.to() + clockError));
            }
        }
    }

    /** Whether it is a plan whose error names a cell, and came at most 5 s after a booking was declined there. */
    boolean explain(Operation op) {
        Matcher error = ERROR.matcher(op.ended().error());
        long since = Math.max(op.from(), op.to() - ThreadRules.FAILURE_LIMIT);
        return op.began().kind() == Event.Kind.PLAN
                && op.failed()
                && error.find()
                && byObject.getOrDefault(Ids.object(error.group(1), error.group(2)), List.of()).stream()
                        .anyMatch(booking -> booking.from <= op.to() && since <= booking.to);
    }
}
