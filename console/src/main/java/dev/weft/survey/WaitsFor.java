package dev.weft.survey;

import dev.weft.inspect.Queued;
import dev.weft.model.ThreadId;
import dev.weft.survey.Survey.From;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Who queues behind whom. A thread queues for one monitor at a time, so each leads to at most one cycle. */
final class WaitsFor {
    private final Map<ThreadId, From<Queued>> edges = new LinkedHashMap<>();

    /** A cycle's edges in order, and how many other threads queue behind it, directly or not. */
    static final class Cycle {
        final List<From<Queued>> edges = new ArrayList<>();
        int behind;
    }

    WaitsFor(List<From<Queued>> seen) {
        seen.forEach(edge -> edges.put(edge.row().thread(), edge));
    }

    List<Cycle> cycles() {
        List<Cycle> cycles = new ArrayList<>();
        Map<ThreadId, Optional<Cycle>> leadsTo = new HashMap<>();
        for (ThreadId start : edges.keySet()) {
            LinkedHashSet<ThreadId> trail = new LinkedHashSet<>();
            ThreadId at = start;
            while (!leadsTo.containsKey(at) && edges.containsKey(at) && trail.add(at)) {
                at = edge(at).row().holder();
            }
            Optional<Cycle> end =
                    trail.contains(at) ? Optional.of(around(at)) : leadsTo.getOrDefault(at, Optional.empty());
            if (trail.contains(at)) {
                cycles.add(end.orElseThrow());
            }
            trail.forEach(thread -> leadsTo.put(thread, end));
            end.ifPresent(cycle -> cycle.behind += trail.size());
        }
        cycles.forEach(cycle -> cycle.behind -= cycle.edges.size());
        return cycles;
    }

    /** Whether every thread of the cycle is still in the same stay in the same queue, behind the same holder. */
    boolean confirms(Cycle cycle) {
        return cycle.edges.stream().allMatch(before -> {
            From<Queued> now = edges.get(before.row().thread());
            return now != null
                    && now.member() == before.member()
                    && now.row().sinceNanos() == before.row().sinceNanos()
                    && now.row().holder().equals(before.row().holder());
        });
    }

    private Cycle around(ThreadId first) {
        Cycle cycle = new Cycle();
        ThreadId at = first;
        do {
            cycle.edges.add(edge(at));
            at = edge(at).row().holder();
        } while (!at.equals(first));
        return cycle;
    }

    private From<Queued> edge(ThreadId thread) {
        return Objects.requireNonNull(edges.get(thread));
    }
}
