package dev.weft.tests.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** The promised times, and assertions about them. All the processes of a test share one {@link System#nanoTime}. */
public final class Promises {
    public static final Duration INTERRUPT_LIMIT = Duration.ofMillis(200);
    public static final Duration FAILURE_LIMIT = Duration.ofSeconds(5);
    /** For what must happen but has no promised time. */
    public static final Duration EVENTUALLY = Duration.ofSeconds(60);

    private Promises() {}

    public static Duration since(long nanoTime) {
        return Duration.ofNanos(System.nanoTime() - nanoTime);
    }

    /** The thread's caller gets {@code ThreadFailedError} in time after a fault that began at {@code faultAt}. */
    public static void assertFailsInTime(LogicalThread<?> thread, long faultAt) {
        assertThatThrownBy(() -> thread.join(EVENTUALLY)).hasCauseInstanceOf(ThreadFailedError.class);
        assertThat(since(faultAt)).isLessThan(FAILURE_LIMIT);
    }

    /** Tries again after {@code ThreadFailedError}, so the code must be safe to repeat. */
    public static <T> T retrying(Callable<T> code) throws InterruptedException, ExecutionException, TimeoutException {
        for (long start = System.nanoTime(); ; Thread.sleep(50)) {
            try {
                return Weft.start(code).join(EVENTUALLY);
            } catch (ExecutionException e) {
                if (!(e.getCause() instanceof ThreadFailedError) || since(start).compareTo(EVENTUALLY) > 0) {
                    throw e;
                }
            }
        }
    }

    public static <T> List<LogicalThread<T>> startMany(int count, Callable<T> task) {
        return Stream.generate(() -> Weft.start(task)).limit(count).toList();
    }

    public static <T> List<T> joinAll(List<LogicalThread<T>> threads) throws InterruptedException, ExecutionException {
        List<T> results = new ArrayList<>();
        for (LogicalThread<T> thread : threads) {
            results.add(thread.join());
        }
        return results;
    }
}
