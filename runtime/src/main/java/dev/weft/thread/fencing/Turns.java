package dev.weft.thread.fencing;

import dev.weft.membership.View;
import dev.weft.model.ThreadId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lets dead threads into a monitor one at a time after its owner is lost, when nobody knows any more which of them had it
 * (P1). Once the eviction is stable, the view lists every thread that may still run in the monitor, until it has stopped.
 *
 * <p>It is a thread's turn when no thread with a lower ID is listed, and all with higher ones {@linkplain
 * View.Stuck#YIELDS yield}. A thread that yields waits for its own turn, so two never go on together. One that knows that
 * it is the holder does not yield, and so comes first. All monitors have the same order, so these waits form no cycle.
 */
final class Turns {
    private static final Comparator<ThreadId> ORDER =
            Comparator.comparingLong(ThreadId::origin).thenComparingLong(ThreadId::number);

    // By the monitors' names.
    private final Map<Long, ThreadId> first = new HashMap<>();
    private final Map<Long, Set<ThreadId>> running = new HashMap<>();

    void listsChanged(List<View.Stuck> lists) {
        first.clear();
        running.clear();
        for (View.Stuck listed : lists) {
            boolean yields = listed.monitors().contains(View.Stuck.YIELDS);
            for (long monitor : listed.monitors()) {
                first.merge(monitor, listed.thread(), (one, other) -> ORDER.compare(one, other) < 0 ? one : other);
                if (!yields) {
                    running.computeIfAbsent(monitor, _ -> new HashSet<>()).add(listed.thread());
                }
            }
        }
    }

    boolean isTurnOf(ThreadId thread, long monitor) {
        return ORDER.compare(thread, first.getOrDefault(monitor, thread)) <= 0
                && running.getOrDefault(monitor, Set.of()).stream().allMatch(thread::equals);
    }
}
