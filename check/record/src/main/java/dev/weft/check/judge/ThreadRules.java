package dev.weft.check.judge;

import dev.weft.check.record.Event;
import dev.weft.check.record.Fault;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The rules that can be judged on one operation at a time: re-entry, interrupts, failure errors, waits, progress. */
final class ThreadRules {
    static final long INTERRUPT_LIMIT = 200_000;
    static final long FAILURE_LIMIT = 5_000_000;

    /** A probe that takes longer has waited for its object to be served. */
    private static final long HELD_UP = 1_000_000;

    /** Ample time for a travelling call to settle, and for two nodes to compare their code. */
    private static final long SETTLING = 2_000_000;

    private final Touches touches;
    private final Timeline timeline;
    private final Verdict verdict;
    private final LimitRules limits;

    ThreadRules(Touches touches, Verdict verdict) {
        this.touches = touches;
        this.timeline = touches.timeline();
        this.verdict = verdict;
        this.limits = new LimitRules(touches, verdict);
    }

    void judge(Operation op) {
        boolean excused = op.failed() && touches.any(op, op.from(), op.to());
        verdict.check(
                Rule.PROGRESS,
                !op.failed() || excused || timeline.stayers().explain(op),
                () -> "no fault explains " + touches.describe(op));
        if (op.ended().outcome() == Event.Outcome.THREW) {
            verdict.violated(Finding.Kind.WRONG, Rule.PROGRESS, () -> "no fault explains " + touches.describe(op));
        }
        for (Event.OfOperation event : op.events()) {
            switch (event) {
                case Event.Reentered reentry -> reentered(op, reentry);
                case Event.Interrupted interrupt -> interrupted(op, interrupt);
                case Event.Raised raised -> raised(op, raised);
                case Event.Limited signal -> limits.limited(op, signal);
                case Event.Tried attempt -> limits.tried(op, attempt);
                case Event.Submitted end -> submitted(op, end);
                case Event.Parked parked -> parked(op, parked);
                case Event.Notified notified -> notified(op, notified);
                case Event.Counted(long _, String what, long least, long most, long found) ->
                    verdict.check(
                            Rule.ATOMIC,
                            least <= found && found <= most,
                            () -> "%s came to %d, not %d to %d, in %s"
                                    .formatted(what, found, least, most, touches.describe(op)));
                case Event.Hashed(long _, int cell, boolean isWhole) ->
                    verdict.check(
                            Rule.PATCH,
                            isWhole,
                            () -> "the parts of cell " + cell + " did not fit their hash in " + touches.describe(op));
                case Event.WokeSpuriously _ ->
                    verdict.check(
                            Rule.P8,
                            touches.any(op, op.from(), op.to()),
                            () -> "a spurious wake-up in " + touches.describe(op));
                default -> {}
            }
        }
        if (op.began().kind() == Event.Kind.PROBE) {
            probed(op);
        } else if (excused) {
            failed(op);
        }
    }

    private void submitted(Operation op, Event.Submitted end) {
        boolean isRight = end.result() == 0 ? end.charges() <= 1 : end.charges() == 1 && end.result() == end.expected();
        verdict.check(
                Rule.SUBMIT,
                isRight && end.overlaps() == 0 && end.reruns() == 0 && end.attempts() <= end.mostAttempts(),
                () -> end + " in " + touches.describe(op));
    }

    /** An operation that had not ended long after the last fault. */
    void hung(Operation op) {
        Supplier<String> how = () -> (op.began().detail() + " never ended: " + touches.describe(op)).strip();
        verdict.violated(Rule.PROGRESS, how);
        switch (op.began().kind()) {
            case WAIT -> verdict.violated(Rule.P8, how);
            case CANCEL -> verdict.violated(Rule.P4, how);
            case SUBMIT -> verdict.violated(Finding.Kind.UNEXPLAINED, Rule.SUBMIT, how);
            case PROBE -> verdict.violated(Finding.Kind.UNEXPLAINED, Rule.P6, how);
            default -> {}
        }
    }

    private void reentered(Operation op, Event.Reentered reentry) {
        verdict.check(
                Rule.P2, reentry.sawOwnWrite(), () -> "the callback missed its own write in " + touches.describe(op));
        if (reentry.took() > 0 && !touches.any(op, op.from(), op.to())) {
            verdict.checkTime(
                    Rule.P2, reentry.took(), FAILURE_LIMIT, () -> "the callback blocked in " + touches.describe(op));
        }
    }

    private void interrupted(Operation op, Event.Interrupted sent) {
        long took = sent.returnedAt() - awakeSince(sent.sender(), sent.sentAt(), sent.returnedAt());
        // Once raised, a thread goes on for a while and may meet another fault, so only the interrupter is timed.
        if (op.failed() || took > FAILURE_LIMIT) {
            verdict.checkTime(Rule.P4, took, FAILURE_LIMIT, () -> "the interrupter hung in " + touches.describe(op));
        }
    }

    /** Each call of the interrupter may be raised once, whether or not that call failed. */
    private void raised(Operation op, Event.Raised raised) {
        Optional<Event.Interrupted> sent = op.find(Event.Interrupted.class);
        int calls = sent.map(last -> last.repeat() ? 2 : 1)
                .orElse(op.failedInterrupters().size());
        if (raised.count() == 0
                && sent.filter(last -> last.sentAt() > raised.raisedAt()).isPresent()) {
            verdict.violated(
                    Finding.Kind.UNEXPLAINED,
                    Rule.P4,
                    () -> "the interrupter began only after the head had given up in " + touches.describe(op));
        } else {
            verdict.check(Rule.P4, raised.count() > 0, () -> "the interrupt was lost in " + touches.describe(op));
        }
        verdict.check(
                Rule.P3,
                raised.count() <= calls,
                () -> "raised " + raised.count() + " times in " + touches.describe(op));
        sent.filter(only -> raised.count() > 0 && !only.repeat())
                .ifPresent(only -> timedBy(op, only, raised).ifPresent(rule -> time(rule, op, only, raised)));
    }

    /** The rule that times an interrupt, unless its head may have been out of reach. */
    private Optional<Rule> timedBy(Operation op, Event.Interrupted sent, Event.Raised raised) {
        if (timeline.hasSlowNode(sent.sentAt(), raised.raisedAt())) {
            return Optional.empty();
        }
        List<String> ends = List.of(sent.sender(), raised.head());
        if (raised.arrivedAt() + timeline.clockError() < sent.sentAt()) {
            return timeline.injected(ends, sent.sentAt(), raised.raisedAt())
                    ? Optional.empty()
                    : Optional.of(timeline.recovering(ends, sent.sentAt(), raised.raisedAt()) ? Rule.RESUMED : Rule.P3);
        }
        // Until the head has arrived, nobody outside knows which of its nodes it is on.
        return touches.any(op, op.from(), raised.raisedAt())
                ? Optional.empty()
                : Optional.of(timeline.recovering(op.client(), op.from(), raised.raisedAt()) ? Rule.RESUMED : Rule.P3);
    }

    private void time(Rule rule, Operation op, Event.Interrupted sent, Event.Raised raised) {
        // A status that was set on the way is timed by the call's return.
        boolean onTheWay = raised.raisedAt() == raised.arrivedAt();
        long raisedAt = onTheWay ? Math.min(raised.raisedAt(), sent.returnedAt()) : raised.raisedAt();
        verdict.checkTime(
                rule,
                raisedAt - sent.sentAt(),
                INTERRUPT_LIMIT + timeline.clockError(),
                () -> "by %s from %s at %d to a head on %s in %s"
                        .formatted(
                                sent.way(), sent.sender(), sent.sentAt() / 1_000, raised.head(), touches.describe(op)));
    }

    /** Nobody outside knows which of the faults that touched a thread has failed it, so the last one counts. */
    private void failed(Operation op) {
        long calledAt = op.find(Event.Notified.class).map(Event.Notified::from).orElse(op.from());
        long since = touches.of(op)
                .map(Touches.Touch::fault)
                // A bad link or disk can cost a node its lease at any time.
                .mapToLong(fault -> fault.effect() == Fault.Effect.DISTURBED ? fault.end() : fault.start())
                .reduce(calledAt, Math::max);
        verdict.checkTime(
                op.began().kind() == Event.Kind.CANCEL
                                || op.began().kind() == Event.Kind.LIMIT
                                || op.find(Event.Parked.class).isPresent()
                        ? Rule.P6
                        : Rule.QUEUED,
                op.to() - awakeSince(op.client(), since, op.to()),
                FAILURE_LIMIT + timeline.clockError(),
                () -> touches.describe(op));
    }

    private void probed(Operation op) {
        long took = op.to() - awakeSince(op.client(), op.from(), op.to());
        if (op.failed() || took > FAILURE_LIMIT) {
            verdict.checkTime(Rule.P6, took, FAILURE_LIMIT, () -> touches.describe(op));
        }
        timeline.loneZoneLoss(op.from(), op.to()).ifPresent(loss -> {
            long unservedAt = op.failed() ? op.from() : took > HELD_UP ? op.to() : loss.start();
            verdict.checkTime(
                    Rule.ZONE,
                    unservedAt - loss.start(),
                    FAILURE_LIMIT + timeline.clockError(),
                    () -> touches.describe(op));
        });
    }

    private void parked(Operation op, Event.Parked parked) {
        // Once notified, the thread is on its way back, and may have left any of its nodes.
        long waitedUntil =
                op.find(Event.Notified.class).map(Event.Notified::from).orElse(op.to());
        timeline.during(parked.at(), waitedUntil)
                .filter(fault -> fault.start() > parked.at() && mustEnd(op, parked, fault))
                .filter(fault -> fault.effect().kills() || silences(fault))
                .findFirst()
                .ifPresent(fault -> verdict.checkTime(
                        Rule.P6,
                        op.to() - awakeSince(op.client(), fault.start(), op.to()),
                        FAILURE_LIMIT + timeline.clockError(),
                        () -> "after " + fault.toLine() + ": " + touches.describe(op)));
        if (op.failed() && op.to() <= waitedUntil && !timeline.wideFault(op.to(), op.to())) {
            List<String> route = routeSince(op, parked);
            verdict.check(
                    Rule.PROGRESS,
                    timeline.hit(route, parked.at(), op.to())
                            || timeline.stayers().explain(op)
                            || doomedBeforeParking(op, parked)
                            || mayNeedPassedNodes(op, parked),
                    () -> "no fault touched " + route + ", and yet " + touches.describe(op));
        }
    }

    /** Whether the fault has hit the waiter's client, or a node that one of its frames cannot have moved from. */
    private boolean mustEnd(Operation op, Event.Parked parked, Fault fault) {
        long[] objects = op.objects();
        for (int i = 0; i < Math.min(objects.length, parked.nodes().size()); i++) {
            String node = parked.nodes().get(i);
            Watched.Term term =
                    touches.whereabouts().termAround(op, objects[i], node).orElse(null);
            // If the next look found a new owner, that may have come just before the fault. The error then tells.
            if (term != null
                    && fault.hits(node)
                    && fault.start() <= (op.ended().error().contains(node + " ") ? term.to() : term.lastSeen())) {
                return true;
            }
        }
        return fault.hits(op.client());
    }

    /** The waiter's client, the nodes on which it has parked, and those that its frames' objects may have moved to. */
    private List<String> routeSince(Operation op, Event.Parked parked) {
        Stream<String> later = LongStream.of(op.objects())
                .limit(parked.nodes().size())
                .mapToObj(object -> touches.whereabouts().of(object, parked.at(), op.to()))
                .flatMap(List::stream)
                .filter(stay -> stay.term().to() >= parked.at())
                .map(Whereabouts.Stay::node);
        return Stream.of(parked.nodes().stream(), later, Stream.of(op.client()))
                .flatMap(nodes -> nodes)
                .distinct()
                .toList();
    }

    /**
     * The objects beyond its route have frames that leave. The thread needs their nodes only until its call has settled, which a fault can put
     * off; or if one of them was too new to know that the next has the same code.
     */
    private boolean mayNeedPassedNodes(Operation op, Event.Parked parked) {
        return op.objects().length > parked.nodes().size()
                && touches.any(op, parked.at(), op.to())
                && (touches.any(op, op.from(), parked.at() + SETTLING)
                        || touches.whereabouts().hasAnyMoved(op.from() - SETTLING, parked.at()));
    }

    /**
     * A thread that a fault held up may be given up just as it parks, and one that is seen late may be dead already. Either
     * was on its way for longer than it was then parked. Its error is due within 5 s, and while that fault is at work.
     */
    private boolean doomedBeforeParking(Operation op, Event.Parked parked) {
        return op.to() - parked.at() <= Math.min(FAILURE_LIMIT, parked.at() - op.from())
                && touches.of(op, op.from(), Math.min(parked.at(), op.to()))
                        .anyMatch(touch -> timeline.during(op.to(), op.to()).anyMatch(touch.fault()::equals));
    }

    private static boolean silences(Fault fault) {
        return (fault.effect() == Fault.Effect.PAUSED || fault.effect() == Fault.Effect.CUT_OFF)
                && fault.end() - fault.start() > FAILURE_LIMIT;
    }

    private void notified(Operation op, Event.Notified notified) {
        if (notified.at() == 0) {
            return;
        }
        if (touches.any(op, notified.from(), op.to())) {
            verdict.tested(Rule.P8);
        } else {
            verdict.checkTime(Rule.P8, op.to() - notified.from(), FAILURE_LIMIT, () -> touches.describe(op));
        }
    }

    private long awakeSince(String process, long from, long to) {
        return timeline.awakeSince(process, from, to);
    }
}
