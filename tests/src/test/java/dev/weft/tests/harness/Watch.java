package dev.weft.tests.harness;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.since;
import static dev.weft.tests.harness.Watch.endsWithin;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Watches threads that may return, throw or hang. */
public final class Watch {
    private Watch() {}

    /** Returns once the condition holds. */
    public static void eventually(Callable<Boolean> condition) throws Exception {
        for (long start = System.nanoTime(); !condition.call(); Thread.sleep(10)) {
            assertThat(since(start)).as("the wait for a condition").isLessThan(EVENTUALLY);
        }
    }

    /** Whether the thread ends in that time, in any way. */
    public static boolean endsWithin(Duration limit, LogicalThread<?> thread) throws InterruptedException {
        try {
            thread.join(limit);
            return true;
        } catch (ExecutionException _) {
            return true;
        } catch (TimeoutException _) {
            return false;
        }
    }

    /** The thread does not end for a moment, in which it can get to the wait that holds it up. */
    public static void assertHeldUp(LogicalThread<?> thread) throws InterruptedException {
        assertThat(endsWithin(Duration.ofMillis(300), thread))
                .as("whether a thread that should wait has ended")
                .isFalse();
    }

    /** What the thread returns or throws. */
    public static @Nullable Object outcomeOf(LogicalThread<?> thread) throws InterruptedException, TimeoutException {
        try {
            return thread.join(EVENTUALLY);
        } catch (ExecutionException e) {
            return e.getCause();
        }
    }
}
