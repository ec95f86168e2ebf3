package dev.weft.check.judge;

import dev.weft.check.record.Event;

/** The rules of {@code within}, forks and {@code tryLock}. Only an operation that no fault has touched is timed. */
final class LimitRules {
    private final Touches touches;
    private final Verdict verdict;

    LimitRules(Touches touches, Verdict verdict) {
        this.touches = touches;
        this.verdict = verdict;
    }

    void limited(Operation op, Event.Limited signal) {
        Rule rule = signal.cause() == Event.Cause.DEADLINE ? Rule.WITHIN : Rule.FORK;
        verdict.check(
                rule, signal.count() == 1, () -> "raised " + signal.count() + " times in " + touches.describe(op));
        long early = signal.notBefore() - signal.raisedAt();
        if (early > touches.timeline().clockError()) {
            verdict.violated(rule, () -> "raised " + early + " µs early in " + touches.describe(op));
        }
        // A head that is still on its way has its status set, but cannot look.
        time(op, signal.raisedAt() - Math.max(signal.dueBy(), signal.arrivedAt()));
    }

    void tried(Operation op, Event.Tried attempt) {
        verdict.check(
                Rule.TRYLOCK,
                attempt.runs() == (attempt.entered() ? 1 : 0) && !attempt.isStillHeld(),
                () -> attempt + " in " + touches.describe(op));
        if (!attempt.entered()) {
            long early = attempt.limitAt() - attempt.returnedAt();
            if (early > 0) {
                verdict.violated(Rule.TRYLOCK, () -> "gave up " + early + " µs early in " + touches.describe(op));
            }
            time(op, -early);
        }
    }

    private void time(Operation op, long late) {
        if (!touches.any(op, op.from(), op.to()) && !touches.timeline().hasSlowNode(op.from(), op.to())) {
            verdict.checkTime(
                    Rule.LIMITS,
                    late,
                    ThreadRules.INTERRUPT_LIMIT + touches.timeline().clockError(),
                    () -> touches.describe(op));
        }
    }
}
