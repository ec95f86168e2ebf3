package dev.weft.thread.feed;

import dev.weft.thread.base.Limits;
import java.util.LinkedHashMap;

/**
 * Tells a state that no copy can read from one that is being mended. A page waits too briefly to know, and a reader over HTTP remembers nothing.
 * So the node counts the failures of all pages at each place. Guarded by the loop lock.
 */
final class FailedReads {
    private static final long PATIENCE_NANOS = 10_000 * Limits.MILLI;

    /** Each failure asks the other copies. The count keeps a pause of this process from using up the patience. */
    private static final int LEAST_FAILURES = 100;

    private static final long FORGOTTEN_AFTER_NANOS = 600_000 * Limits.MILLI;
    private static final int MOST_PLACES = 1_024;

    private record Place(int shard, String type, long place) {}

    private record Streak(long firstNanos, long lastNanos, int failures) {}

    /** The latest is last. */
    private final LinkedHashMap<Place, Streak> streaks = new LinkedHashMap<>();

    /** Returns whether readers should now be told. */
    boolean note(int shard, String type, long place, long now) {
        Place where = new Place(shard, type, place);
        Streak before = streaks.remove(where);
        Streak streak = before == null || now - before.lastNanos > FORGOTTEN_AFTER_NANOS
                ? new Streak(now, now, 1)
                : new Streak(before.firstNanos, now, Math.min(LEAST_FAILURES, before.failures + 1));
        streaks.put(where, streak);
        if (streaks.size() > MOST_PLACES) {
            streaks.pollFirstEntry();
        }
        return streak.failures == LEAST_FAILURES && now - streak.firstNanos >= PATIENCE_NANOS;
    }
}
