package dev.weft.bench.measure;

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
        UNREAD_COUNTERS,
        WRONG_ANSWER,
        STRAY_INTERRUPT,
        NEVER_ENDED,
        FAILURE_WITHOUT_FAULT,
        LATE_FAILURE,
        LATE_INTERRUPT,
        LATE_INTERRUPT_IN_WARM_UP
    }

    private final Map<Kind, Long> kinds = new TreeMap<>();
    private final List<String> examples = new ArrayList<>();

    /** A report file may lack this. Its examples are then all kept. */
    private final Map<String, Kind> kindOfExample = new TreeMap<>();

    public void add(Kind kind, String what) {
        kinds.merge(kind, 1L, Long::sum);
        offer(kind, what);
    }

    public void addAll(Violations other) {
        other.kinds.forEach((kind, more) -> kinds.merge(kind, more, Long::sum));
        for (String example : other.examples) {
            Kind kind = other.kindOfExample.get(example);
            if (kind == null) {
                examples.add(example);
            } else {
                offer(kind, example);
            }
        }
    }

    private void offer(Kind kind, String example) {
        if (examples.stream().filter(kept -> kindOfExample.get(kept) == kind).count() < EXAMPLES) {
            examples.add(example);
            kindOfExample.put(example, kind);
        }
    }

    public long count() {
        return kinds.values().stream().mapToLong(Long::longValue).sum();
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
