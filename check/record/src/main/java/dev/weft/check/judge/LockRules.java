package dev.weft.check.judge;

import dev.weft.check.record.Event;
import dev.weft.check.record.Ids;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Mutual exclusion. Where the earlier holder failed, its lock was freed too soon, which is P7; otherwise P1. */
final class LockRules {
    private static final Set<Event.Kind> LOCKLESS = Set.of(Event.Kind.PROBE, Event.Kind.CANCEL, Event.Kind.LIMIT);

    private final Timeline timeline;
    private final Verdict verdict;
    private final IdSet returned = new IdSet();
    private final Map<Integer, List<Event.Held>> holds = new TreeMap<>();
    private final Map<Long, Event.Clashed> clashes = new LinkedHashMap<>();
    private final Set<Long> overlaps = new HashSet<>();

    LockRules(Timeline timeline, Verdict verdict) {
        this.timeline = timeline;
        this.verdict = verdict;
    }

    void add(Operation op) {
        if (op.ended().outcome() == Event.Outcome.RETURNED) {
            returned.add(op.began().op());
        } else if (!LOCKLESS.contains(op.began().kind())) {
            verdict.tested(Rule.P7);
        }
        for (Event.OfOperation event : op.events()) {
            switch (event) {
                case Event.Saw _ -> verdict.tested(Rule.P1);
                case Event.Held held ->
                    holds.computeIfAbsent(held.cell(), _ -> new ArrayList<>()).add(held);
                case Event.Clashed clash -> clashes.putIfAbsent(clash.holder(), clash);
                case Event.Overlapped(long _, String node, long at)
                when overlaps.add(at) ->
                    // A node that is itself frozen or evicted cannot be stopped from outside.
                    verdict.check(
                            Rule.P7,
                            timeline.outOfReach(node, at),
                            () -> "at " + at / 1_000 + " a lock's earlier holder was still running on " + node);
                default -> {}
            }
        }
    }

    void finish() {
        for (Event.Clashed clash : clashes.values()) {
            verdict.violated(
                    ruleFor(clash.holder()),
                    () -> "%s held an unreleased write of %s, seen by %s"
                            .formatted(clash.lock(), Ids.show(clash.holder()), Ids.show(clash.op())));
        }
        holds.values().forEach(this::judgeTokens);
    }

    /** No hold may last beyond the start of one with a token as large. That also orders tokens in time. */
    private void judgeTokens(List<Event.Held> ofCell) {
        ofCell.sort(Comparator.comparingLong(Event.Held::token));
        Event.Held longest = ofCell.getFirst();
        for (int i = 1; i < ofCell.size(); i++) {
            Event.Held later = ofCell.get(i);
            boolean sameToken = ofCell.get(i - 1).token() == later.token();
            Event.Held earlier = sameToken ? ofCell.get(i - 1) : longest;
            verdict.check(
                    ruleFor(earlier.op()),
                    !sameToken && earlier.heldAt() <= later.enteredBy() + timeline.clockError(),
                    () -> "%s and %s overlap or have tokens out of order: %s, %s"
                            .formatted(Ids.show(earlier.op()), Ids.show(later.op()), earlier, later));
            if (later.heldAt() > longest.heldAt()) {
                longest = later;
            }
        }
    }

    private Rule ruleFor(long earlierHolder) {
        return returned.contains(earlierHolder) ? Rule.P1 : Rule.P7;
    }
}
