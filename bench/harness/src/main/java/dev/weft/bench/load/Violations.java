package dev.weft.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Broken promises and wrong answers: how many of each kind, and the first few of each. */
public final class Violations {
    private static final int EXAMPLES = 5;

    /** A flood of one kind must not hide another. */
    public enum Kind {
        WRONG_COUNTER,
        WRONG_ANSWER,
        STRAY_INTERRUPT,
        NEVER_ENDED,
        FAILURE_WITHOUT_FAULT,
        LATE_FAILURE,
        LATE_INTERRUPT
    }

    private final List<String> examples = new ArrayList<>();
    private final Map<Kind, Long> kinds = new TreeMap<>();
    private long count;

    public void add(Kind kind, String what) {
        count++;
        if (kinds.merge(kind, 1L, Long::sum) <= EXAMPLES) {
            examples.add(what);
        }
    }

    public void addAll(Violations other) {
        examples.addAll(other.examples);
        other.kinds.forEach((kind, more) -> kinds.merge(kind, more, Long::sum));
        count += other.count;
    }

    public long count() {
        return count;
    }

    public List<String> examples() {
        return List.copyOf(examples);
    }

    /** Such as {@code late_failure=1 late_interrupt=12}. */
    public String byKind() {
        return kinds.entrySet().stream()
                .map(kind -> kind.getKey().name().toLowerCase(Locale.ROOT) + "=" + kind.getValue())
                .collect(Collectors.joining(" "));
    }
}
