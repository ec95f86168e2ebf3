package dev.weft.bench.load;

import java.util.ArrayList;
import java.util.List;

/** Broken promises and wrong answers: how many, and the first few. */
public final class Violations {
    private static final int EXAMPLES = 10;

    private final List<String> examples = new ArrayList<>();
    private long count;

    public void add(String what) {
        count++;
        if (examples.size() < EXAMPLES) {
            examples.add(what);
        }
    }

    public void addAll(Violations other) {
        other.examples.forEach(this::add);
        count += other.count - other.examples.size();
    }

    public long count() {
        return count;
    }

    public List<String> examples() {
        return List.copyOf(examples);
    }
}
