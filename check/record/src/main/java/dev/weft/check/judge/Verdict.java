package dev.weft.check.judge;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** For each rule: how often it was put to the test, the worst time seen, and the violations. */
public final class Verdict {
    private static final int EXAMPLES = 5;
    private static final int KEPT_PER_RULE = 20_000;
    private static final Comparator<Finding> GRAVEST_FIRST = Comparator.comparing(Finding::kind)
            .thenComparing(Finding::rule)
            .thenComparing(Finding::micros, Comparator.reverseOrder())
            .thenComparing(Finding::text);

    private final Map<Rule, Tally> tallies = new EnumMap<>(Rule.class);
    private final List<String> summary = new ArrayList<>();

    private static final class Tally {
        long cases;
        long violations;
        long worstMicros = -1;
        final Map<Finding.Kind, Long> counts = new EnumMap<>(Finding.Kind.class);
        /** The least grave is at the head, to make room for others. */
        final Queue<Finding> findings = new PriorityQueue<>(GRAVEST_FIRST.reversed());
    }

    /** The rules that were violated. */
    public Set<Rule> broken() {
        Set<Rule> broken = EnumSet.allOf(Rule.class);
        broken.removeIf(rule -> tally(rule).violations == 0);
        return broken;
    }

    /** The rules that the run never put to the test, but for the three that extend others, and the two that need zones or a slow node. */
    public Set<Rule> untried() {
        Set<Rule> untried =
                EnumSet.complementOf(EnumSet.of(Rule.RESUMED, Rule.QUEUED, Rule.LIMITS, Rule.ZONE, Rule.SLOW));
        untried.removeIf(rule -> tally(rule).cases + tally(rule).violations > 0);
        return untried;
    }

    /** How many violations were excused only by the fault of a node on which nobody saw the thread's objects. */
    public long doubts() {
        return tallies.values().stream()
                .mapToLong(tally -> tally.counts.getOrDefault(Finding.Kind.DOUBT, 0L))
                .sum();
    }

    public long cases(Rule rule) {
        return tally(rule).cases;
    }

    public Duration worst(Rule rule) {
        return Duration.ofNanos(Math.max(0, tally(rule).worstMicros) * 1_000);
    }

    /** Every violation and doubt, the gravest first, up to 20,000 for each rule. One may have several lines. */
    public List<String> findings() {
        return tallies.values().stream()
                .flatMap(tally -> tally.findings.stream())
                .sorted(GRAVEST_FIRST)
                .map(Finding::toString)
                .toList();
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
            add(Finding.Kind.LATE, rule, micros, () -> millis(micros) + ": " + what.get());
        }
    }

    void violated(Rule rule, Supplier<String> how) {
        Finding.Kind kind = switch (rule) {
            case RECORD -> Finding.Kind.UNKNOWN;
            case PROGRESS, HEALTH -> Finding.Kind.UNEXPLAINED;
            default -> Finding.Kind.WRONG;
        };
        violated(kind, rule, how);
    }

    void violated(Finding.Kind kind, Rule rule, Supplier<String> how) {
        add(kind, rule, 0, how);
    }

    void doubt(Rule rule, Supplier<String> what) {
        add(Finding.Kind.DOUBT, rule, 0, what);
    }

    private void add(Finding.Kind kind, Rule rule, long micros, Supplier<String> how) {
        Tally tally = tally(rule);
        tally.violations += kind == Finding.Kind.DOUBT ? 0 : 1;
        tally.counts.merge(kind, 1L, Long::sum);
        tally.findings.add(new Finding(kind, rule, micros, how.get()));
        if (tally.findings.size() > KEPT_PER_RULE) {
            tally.findings.remove();
        }
    }

    private String total(Finding.Kind kind) {
        List<String> counts = Stream.of(Rule.values())
                .filter(rule -> tally(rule).counts.containsKey(kind))
                .map(rule -> tally(rule).counts.get(kind) + " of " + rule)
                .toList();
        boolean unknown = kind == Finding.Kind.WRONG && broken().contains(Rule.RECORD);
        String none = unknown ? "unknown, since the record is incomplete" : "nothing";
        return "%-41s %s".formatted(kind.title + ":", counts.isEmpty() ? none : String.join(", ", counts));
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
            tally.findings.stream()
                    .filter(finding -> finding.kind() != Finding.Kind.DOUBT)
                    .sorted(GRAVEST_FIRST)
                    .limit(EXAMPLES)
                    .forEach(finding -> lines.add(finding.text().indent(4).stripTrailing()));
        }
        lines.add("");
        Stream.of(Finding.Kind.values()).map(this::total).forEach(lines::add);
        return String.join("\n", lines);
    }
}
