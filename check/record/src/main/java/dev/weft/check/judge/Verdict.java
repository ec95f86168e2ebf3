package dev.weft.check.judge;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** For each rule: how often it was put to the test, the worst time seen, and the violations. */
public final class Verdict {
    private static final int EXAMPLES = 5;

    private final Map<Rule, Tally> tallies = new EnumMap<>(Rule.class);
    private final List<String> summary = new ArrayList<>();

    private record Example(long micros, String text) {}

    private static final class Tally {
        long cases;
        long violations;
        long worstMicros = -1;
        /** The slowest, or where nothing is timed the first. */
        final List<Example> examples = new ArrayList<>();
    }

    /** The rules that were violated. */
    public Set<Rule> broken() {
        Set<Rule> broken = EnumSet.allOf(Rule.class);
        broken.removeIf(rule -> tally(rule).violations == 0);
        return broken;
    }

    /** The rules that the run never put to the test, but for the two that extend another. */
    public Set<Rule> untried() {
        Set<Rule> untried = EnumSet.complementOf(EnumSet.of(Rule.RESUMED, Rule.QUEUED));
        untried.removeIf(rule -> tally(rule).cases + tally(rule).violations > 0);
        return untried;
    }

    public long cases(Rule rule) {
        return tally(rule).cases;
    }

    public Duration worst(Rule rule) {
        return Duration.ofNanos(Math.max(0, tally(rule).worstMicros) * 1_000);
    }

    void summarise(String line) {
        summary.add(line);
    }

    void tested(Rule rule) {
        tally(rule).cases++;
    }

    void check(Rule rule, boolean holds, Supplier<String> otherwise) {
        tested(rule);
        if (!holds) {
            violated(rule, otherwise);
        }
    }

    void checkTime(Rule rule, long micros, long limit, Supplier<String> what) {
        tally(rule).worstMicros = Math.max(tally(rule).worstMicros, micros);
        tested(rule);
        if (micros > limit) {
            violated(rule, micros, () -> millis(micros) + ": " + what.get());
        }
    }

    void violated(Rule rule, Supplier<String> how) {
        violated(rule, Long.MAX_VALUE, how);
    }

    private void violated(Rule rule, long micros, Supplier<String> how) {
        List<Example> examples = tally(rule).examples;
        tally(rule).violations++;
        if (examples.size() < EXAMPLES || micros > examples.getLast().micros) {
            examples.add(new Example(micros, how.get()));
            examples.sort(Comparator.comparingLong(Example::micros).reversed());
            examples.subList(Math.min(EXAMPLES, examples.size()), examples.size())
                    .clear();
        }
    }

    private Tally tally(Rule rule) {
        return tallies.computeIfAbsent(rule, _ -> new Tally());
    }

    private static String millis(long micros) {
        return String.format(Locale.ROOT, "%.1f ms", micros / 1e3);
    }

    @Override
    public String toString() {
        List<String> lines = new ArrayList<>(summary);
        for (Rule rule : Rule.values()) {
            Tally tally = tally(rule);
            String state = tally.violations > 0 ? "BROKEN" : tally.cases > 0 ? "ok" : "untried";
            lines.add(String.format(Locale.ROOT, "%-8s %-7s %-50s %,11d cases", rule, state, rule.claim, tally.cases)
                    + (tally.violations > 0 ? ", " + tally.violations + " violations" : "")
                    + (tally.worstMicros >= 0 ? ", slowest " + rule.timed + " " + millis(tally.worstMicros) : ""));
            tally.examples.forEach(example -> lines.add("    " + example.text));
        }
        return String.join("\n", lines);
    }
}
