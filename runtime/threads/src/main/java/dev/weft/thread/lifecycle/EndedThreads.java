package dev.weft.thread.lifecycle;

import dev.weft.ThreadFailedError;
import dev.weft.model.ThreadId;
import dev.weft.thread.state.Lifetime;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How the last threads of this origin ended, for joins that come late. It uses flat arrays, so that a busy client's
 * collector has nothing to copy. A result may be of any size, so the collector may take that of a thread which the
 * application cannot {@linkplain Lifetime#markNamed name}.
 */
final class EndedThreads {
    static final int REMEMBERED = 1 << 17;

    private record Thrown(Throwable thrown) {}

    /** A thread that has failed may have been named on a member that was lost. */
    private record Failed(String reason) {}

    private long[] numbers = new long[16];
    private @Nullable Object[] results = new Object[16];
    private long count;

    void add(Lifetime lifetime) {
        if (lifetime.isAuxiliary() && !lifetime.isNamed()) {
            return;
        }
        if (count == numbers.length && count < REMEMBERED) {
            numbers = Arrays.copyOf(numbers, 2 * numbers.length);
            results = Arrays.copyOf(results, numbers.length);
        }
        int slot = (int) (count++ % REMEMBERED);
        numbers[slot] = lifetime.thread().number();
        results[slot] = resultOf(lifetime);
    }

    private static @Nullable Object resultOf(Lifetime lifetime) {
        Throwable thrown = lifetime.thrown();
        if (thrown instanceof ThreadFailedError) {
            return new Failed("" + thrown.getMessage());
        }
        if (thrown == null && (lifetime.isNamed() || isTiny(lifetime.value()))) {
            return lifetime.value();
        }
        return thrown != null && lifetime.isNamed() ? new Thrown(thrown) : lifetime.leaveRemains();
    }

    /** Such a value takes less room than a soft reference to it. */
    private static boolean isTiny(@Nullable Object value) {
        return value == null || value instanceof Integer || value instanceof Long || value instanceof Boolean;
    }

    @Nullable
    Lifetime find(ThreadId thread) {
        for (long i = count - 1; i >= Math.max(0, count - REMEMBERED); i--) {
            int slot = (int) (i % REMEMBERED);
            if (numbers[slot] == thread.number()) {
                return switch (results[slot]) {
                    case Lifetime.Remains remains -> remains.lifetime();
                    case Failed(String reason) -> Lifetime.ended(thread, null, new ThreadFailedError(reason), null);
                    case Thrown(Throwable thrown) -> Lifetime.ended(thread, null, thrown, null);
                    case null, default -> Lifetime.ended(thread, results[slot], null, null);
                };
            }
        }
        return null;
    }

    long count() {
        return count;
    }
}
