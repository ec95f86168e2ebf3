package dev.weft.check.judge;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** Tells the reader of a verdict what the judge excused, and where an excuse rests on something that nobody saw. */
final class Excuses {
    private final Touches touches;
    private final Verdict verdict;
    private final Map<Touches.Reason, Long> failures = new EnumMap<>(Touches.Reason.class);

    private long stayers;

    Excuses(Touches touches, Verdict verdict) {
        this.touches = touches;
        this.verdict = verdict;
    }

    void add(Operation op) {
        if (touches.timeline().stayers().explain(op)) {
            stayers++;
        } else if (op.failed()) {
            touches.of(op)
                    .map(Touches.Touch::reason)
                    .min(Comparator.naturalOrder())
                    .ifPresent(reason -> failures.merge(reason, 1L, Long::sum));
        }
        if (!op.dependsOnEveryNode() && touches.of(op).anyMatch(touch -> touch.reason() == Touches.Reason.UNPROVEN)) {
            Verdict strict = judge(op, touches.proven());
            Verdict given = judge(op, touches);
            strict.broken().stream()
                    .filter(rule -> !given.broken().contains(rule))
                    .forEach(rule -> verdict.doubt(rule, () -> touches.describe(op)));
        }
    }

    void finish() {
        if (stayers > 0) {
            verdict.summarise(String.format(Locale.ROOT, "%,11d failed in a drain that named them", stayers));
        }
        failures.forEach((reason, count) -> verdict.summarise(
                String.format(Locale.ROOT, "%,11d failed after a fault that %s", count, reason.text)));
    }

    private static Verdict judge(Operation op, Touches touches) {
        Verdict verdict = new Verdict();
        new ThreadRules(touches, verdict).judge(op);
        return verdict;
    }
}
