package dev.weft.thread.fencing;

import dev.weft.membership.View;
import dev.weft.model.ThreadId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets dead threads into a monitor one at a time after its owner is lost, when nobody knows any more which of them had it
 * (P1). Once the eviction is stable, the view lists every thread that may still run in the monitor, until it has stopped.
 *
 * <p>It is a thread's turn when no thread with a lower ID is listed, and all with higher ones {@linkplain
 * View.Stuck#YIELDS yield}. A thread that yields waits for its own turn, so two never go on together. One that knows that
 * it is the holder does not yield, and so comes first. All monitors have the same order, so these waits form no cycle.
 *
 * <p>A member knows before the view does that a thread has left a monitor there. So among its own threads the turn passes at once.
 */
final class FailedHandlerOrder {
    private static final Comparator<ThreadId> ORDER =
            Comparator.comparingLong(ThreadId::origin).thenComparingLong(ThreadId::number);

    /** How many members list each thread in one monitor, and how many of those do not yield. No count is 0. */
    private static final class Line {
        final SortedMap<ThreadId, Integer> listed = new TreeMap<>(ORDER);
        final Map<ThreadId, Integer> running = new HashMap<>();

        void count(View.Stuck listing, int change) {
            listed.merge(listing.thread(), change, Line::sum);
            if (!listing.monitors().contains(View.Stuck.YIELDS)) {
                running.merge(listing.thread(), change, Line::sum);
            }
        }

        private static @Nullable Integer sum(int count, int change) {
            return count + change == 0 ? null : Integer.valueOf(count + change);
        }
    }

    private record Exit(ThreadId thread, long monitor) {}

    /** By the monitors' names. */
    private final Map<Long, Line> lines = new HashMap<>();

    /** What the view has from this member, and where that is out of date. */
    private final Map<ThreadId, View.Stuck> own = new HashMap<>();

    private final Set<Exit> exits = new HashSet<>();

    /** @param listedHere those of the lists that this member has reported */
    void listsChanged(List<View.Stuck> lists, List<View.Stuck> listedHere) {
        lines.clear();
        for (View.Stuck listing : lists) {
            for (long monitor : listing.monitors()) {
                lines.computeIfAbsent(monitor, _ -> new Line()).count(listing, 1);
            }
        }
        own.clear();
        listedHere.stream()
                .filter(listing -> !listing.isShards())
                .forEach(listing -> own.put(listing.thread(), listing));
        exits.removeIf(exit -> !discount(exit));
    }

    /** The dead thread has left the monitor on this member. Returns the thread that is first in line now, if there is one. */
    @Nullable
    ThreadId left(ThreadId thread, long monitor) {
        Exit exit = new Exit(thread, monitor);
        if (!exits.contains(exit) && discount(exit)) {
            exits.add(exit);
        }
        return first(monitor);
    }

    private boolean discount(Exit exit) {
        View.Stuck listing = own.get(exit.thread);
        Line line = lines.get(exit.monitor);
        if (listing == null || line == null || !listing.monitors().contains(exit.monitor)) {
            return false;
        }
        line.count(listing, -1);
        return true;
    }

    private @Nullable ThreadId first(long monitor) {
        Line line = lines.get(monitor);
        return line == null || line.listed.isEmpty() ? null : line.listed.firstKey();
    }

    boolean isTurnOf(ThreadId thread, long monitor) {
        Line line = lines.get(monitor);
        return line == null
                || (line.listed.headMap(thread).isEmpty()
                        && line.running.keySet().stream().allMatch(thread::equals));
    }
}
