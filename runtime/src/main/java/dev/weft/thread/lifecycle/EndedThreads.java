package dev.weft.thread.lifecycle;

import dev.weft.model.ThreadId;
import dev.weft.thread.state.Lifetime;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How the last threads of this origin ended, for joins that come late. It uses flat arrays, so that a busy client's
 * collector has nothing to copy.
 */
final class EndedThreads {
    static final int REMEMBERED = 1 << 17;

    private record Thrown(Throwable thrown) {}

    private long[] numbers = new long[16];
    private @Nullable Object[] results = new Object[16];
    private long count;

    void add(Lifetime lifetime) {
        if (count == numbers.length && count < REMEMBERED) {
            numbers = Arrays.copyOf(numbers, 2 * numbers.length);
            results = Arrays.copyOf(results, numbers.length);
        }
        int slot = (int) (count++ % REMEMBERED);
        Throwable thrown = lifetime.thrown();
        numbers[slot] = lifetime.thread().number();
        results[slot] = thrown == null ? lifetime.value() : new Thrown(thrown);
    }

    @Nullable
    Lifetime find(ThreadId thread) {
        for (long i = count - 1; i >= Math.max(0, count - REMEMBERED); i--) {
            int slot = (int) (i % REMEMBERED);
            if (numbers[slot] == thread.number()) {
                return results[slot] instanceof Thrown(Throwable thrown)
                        ? Lifetime.ended(thread, null, thrown, null)
                        : Lifetime.ended(thread, results[slot], null, null);
            }
        }
        return null;
    }
}
