package dev.weft.controller.lease;

import dev.weft.controller.quorum.Ticks;
import dev.weft.controller.state.ClusterState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds who holds up an overdue {@link Barrier}. A member cannot report until its peers have answered for its dead threads,
 * so one slow member keeps many reports back. Those members say whom they wait for, and are not to blame.
 *
 * <p>Every wait either ends or grows long enough to cost one of its ends, so no excuse lasts for ever.
 */
final class Laggards {
    /** A member begins to name a peer after 2 s, and one that is well answers within 3 s. */
    private static final int LONG_WAIT_TICKS = Ticks.ofMillis(3_000);

    private static final int FORGET_TICKS = Ticks.ofMillis(2_000);

    private record Wait(long by, long of) {}

    /** The ticks at which a wait was first and last heard of. */
    private record Span(long first, long last) {}

    private final Watch watch;
    private final Map<Wait, Span> waits = new HashMap<>();

    Laggards(Watch watch) {
        this.watch = watch;
    }

    void awaited(long by, List<Long> peers) {
        Span now = new Span(watch.now(), watch.now());
        for (long peer : peers) {
            waits.merge(new Wait(by, peer), now, (old, _) -> isOver(old) ? now : new Span(old.first, now.last));
        }
    }

    void clear() {
        waits.clear();
    }

    /**
     * Those that owe a report and wait for nobody, and then as few as will end all the long waits of the others. None, if
     * that makes more than {@code most}.
     */
    Set<Long> among(List<Long> missing, ClusterState state, long most) {
        Set<Long> owing = Set.copyOf(missing);
        waits.entrySet().removeIf(wait -> isOver(wait.getValue()) || !owing.contains(wait.getKey().by));
        Set<Long> laggards = new LinkedHashSet<>(missing);
        waits.keySet().forEach(wait -> laggards.remove(wait.by));
        List<Wait> open = new ArrayList<>();
        waits.forEach((wait, span) -> {
            if (span.last - span.first >= LONG_WAIT_TICKS
                    && state.member(wait.of) != null
                    && !laggards.contains(wait.of)) {
                open.add(wait);
            }
        });
        while (!open.isEmpty() && laggards.size() <= most) {
            long worst = inMost(open, owing);
            laggards.add(worst);
            open.removeIf(wait -> wait.by == worst || wait.of == worst);
        }
        return laggards.size() <= most ? laggards : Set.of();
    }

    private boolean isOver(Span span) {
        return watch.now() - span.last > FORGET_TICKS;
    }

    /** Either end may be the slow one. Of equals, it takes one that owes a report, and then one that is awaited. */
    private static long inMost(List<Wait> open, Set<Long> owing) {
        Map<Long, Integer> counts = new TreeMap<>();
        Set<Long> awaited = new HashSet<>();
        for (Wait wait : open) {
            counts.merge(wait.by, 1, Integer::sum);
            counts.merge(wait.of, 1, Integer::sum);
            awaited.add(wait.of);
        }
        return Collections.max(
                counts.keySet(),
                Comparator.<Long>comparingInt(member -> counts.getOrDefault(member, 0))
                        .thenComparing(owing::contains)
                        .thenComparing(awaited::contains));
    }
}
