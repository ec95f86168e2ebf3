package dev.weft.check.judge;

import dev.weft.check.record.Event;
import dev.weft.check.record.Fault;
import dev.weft.check.record.Ids;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The rules that can be judged on one operation at a time: re-entry, interrupts, failure errors, waits, progress. */
final class ThreadRules {
    static final long INTERRUPT_LIMIT = 200_000;
    static final long FAILURE_LIMIT = 5_000_000;

    private final Timeline timeline;
    private final Verdict verdict;

    ThreadRules(Timeline timeline, Verdict verdict) {
        this.timeline = timeline;
        this.verdict = verdict;
    }

    void judge(Operation op) {
        boolean excused = op.failed() && timeline.touched(op, op.from(), op.to());
        verdict.check(
                Rule.PROGRESS,
                op.ended().outcome() == Event.Outcome.RETURNED || excused,
                () -> "no fault explains " + op);
        for (Event.OfOperation event : op.events()) {
            switch (event) {
                case Event.Reentered reentry -> reentered(op, reentry);
                case Event.Interrupted interrupt -> interrupted(op, interrupt);
                case Event.Parked parked -> parked(op, parked);
                case Event.Notified notified -> notified(op, notified);
                case Event.WokeSpuriously _ ->
                    verdict.check(
                            Rule.P8, timeline.touched(op, op.from(), op.to()), () -> "a spurious wake-up in " + op);
                default -> {}
            }
        }
        if (op.began().kind() == Event.Kind.PROBE) {
            probed(op);
        } else if (excused) {
            failed(op);
        }
    }

    /** An operation that had not ended long after the last fault. */
    void hung(Event.Began began) {
        Supplier<String> how = () -> "%s %s %s, begun at %d, never ended"
                .formatted(began.kind(), Ids.show(began.op()), began.detail(), began.at() / 1_000);
        verdict.violated(Rule.PROGRESS, how);
        switch (began.kind()) {
            case WAIT -> verdict.violated(Rule.P8, how);
            case CANCEL -> verdict.violated(Rule.P4, how);
            case PROBE -> verdict.violated(Rule.P6, how);
            default -> {}
        }
    }

    private void reentered(Operation op, Event.Reentered reentry) {
        verdict.check(Rule.P2, reentry.sawOwnWrite(), () -> "the callback missed its own write in " + op);
        if (reentry.took() > 0 && !timeline.touched(op, op.from(), op.to())) {
            verdict.checkTime(Rule.P2, reentry.took(), FAILURE_LIMIT, () -> "the callback blocked in " + op);
        }
    }

    private void interrupted(Operation op, Event.Interrupted sent) {
        long took = sent.returnedAt() - awakeSince(sent.sender(), sent.sentAt(), sent.returnedAt());
        // Once raised, a thread goes on for a while and may meet another fault, so only the interrupter is timed.
        if (op.failed() || took > FAILURE_LIMIT) {
            verdict.checkTime(Rule.P4, took, FAILURE_LIMIT, () -> "the interrupter hung in " + op);
        }
        op.find(Event.Raised.class).ifPresent(raised -> raised(op, sent, raised));
    }

    private void raised(Operation op, Event.Interrupted sent, Event.Raised raised) {
        verdict.check(Rule.P4, raised.count() > 0, () -> "the interrupt was lost: " + sent + " in " + op);
        verdict.check(
                Rule.P3,
                raised.count() <= (sent.repeat() ? 2 : 1),
                () -> "raised " + raised.count() + " times in " + op);
        if (raised.count() > 0 && !sent.repeat()) {
            timedBy(op, sent, raised).ifPresent(rule -> time(rule, op, sent, raised));
        }
    }

    /** The rule that times an interrupt, unless its head may have been out of reach. */
    private Optional<Rule> timedBy(Operation op, Event.Interrupted sent, Event.Raised raised) {
        List<String> ends = List.of(sent.sender(), raised.head());
        if (raised.arrivedAt() + timeline.clockError() < sent.sentAt()) {
            return timeline.injected(ends, sent.sentAt(), raised.raisedAt())
                    ? Optional.empty()
                    : Optional.of(timeline.recovering(ends, sent.sentAt(), raised.raisedAt()) ? Rule.RESUMED : Rule.P3);
        }
        // Until the head has arrived, nobody outside knows which of its nodes it is on.
        return timeline.touched(op, op.from(), raised.raisedAt())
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
                        .formatted(sent.way(), sent.sender(), sent.sentAt() / 1_000, raised.head(), op));
    }

    /** Nobody outside knows which of the faults that touched a thread has failed it, so the last one counts. */
    private void failed(Operation op) {
        long calledAt = op.find(Event.Notified.class).map(Event.Notified::from).orElse(op.from());
        long since = timeline.touching(op, op.from(), op.to())
                // A bad link or disk can cost a node its lease at any time.
                .mapToLong(fault -> fault.effect() == Fault.Effect.DISTURBED ? fault.end() : fault.start())
                .reduce(calledAt, Math::max);
        verdict.checkTime(
                op.began().kind() == Event.Kind.CANCEL
                                || op.find(Event.Parked.class).isPresent()
                        ? Rule.P6
                        : Rule.QUEUED,
                op.to() - awakeSince(op.client(), since, op.to()),
                FAILURE_LIMIT + timeline.clockError(),
                op::toString);
    }

    private void probed(Operation op) {
        long took = op.to() - awakeSince(op.client(), op.from(), op.to());
        if (op.failed() || took > FAILURE_LIMIT) {
            verdict.checkTime(Rule.P6, took, FAILURE_LIMIT, op::toString);
        }
    }

    private void parked(Operation op, Event.Parked parked) {
        List<String> route = new ArrayList<>(parked.nodes());
        route.add(op.client());
        // Once notified, the thread is on its way back, and may have left any of its nodes.
        long waitedUntil =
                op.find(Event.Notified.class).map(Event.Notified::from).orElse(op.to());
        timeline.during(parked.at(), waitedUntil)
                .filter(fault -> fault.start() > parked.at() && route.stream().anyMatch(fault::hits))
                .filter(fault -> fault.effect().kills() || silences(fault))
                .findFirst()
                .ifPresent(fault -> verdict.checkTime(
                        Rule.P6,
                        op.to() - awakeSince(op.client(), fault.start(), op.to()),
                        FAILURE_LIMIT + timeline.clockError(),
                        () -> op + ", on " + parked.nodes() + ", after " + fault.toLine()));
        if (op.failed() && op.to() <= waitedUntil && !timeline.wideFault(op.to(), op.to())) {
            verdict.check(
                    Rule.PROGRESS,
                    timeline.hit(route, parked.at(), op.to()),
                    () -> "no fault touched " + route + ", and yet " + op);
        }
    }

    private static boolean silences(Fault fault) {
        return (fault.effect() == Fault.Effect.PAUSED || fault.effect() == Fault.Effect.CUT_OFF)
                && fault.end() - fault.start() > FAILURE_LIMIT;
    }

    private void notified(Operation op, Event.Notified notified) {
        if (notified.at() == 0) {
            return;
        }
        if (timeline.touched(op, notified.from(), op.to())) {
            verdict.tested(Rule.P8);
        } else {
            verdict.checkTime(Rule.P8, op.to() - notified.from(), FAILURE_LIMIT, op::toString);
        }
    }

    private long awakeSince(String process, long from, long to) {
        return timeline.awakeSince(process, from, to);
    }
}
