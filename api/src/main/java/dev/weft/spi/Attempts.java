package dev.weft.spi;

import dev.weft.LogicalThread;
import dev.weft.Retry;
import dev.weft.ThreadFailedError;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The task of a thread that retries. A failed thread stays dead, so each attempt is a thread of its own, and this one
 * only starts and joins them. It calls no shared object, so it fails only with its process.
 *
 * <p>No interrupt is lost between the two, since each attempt is this thread's {@linkplain Backend#startStandIn stand-in}.
 */
public final class Attempts<V> implements Callable<V> {
    private final Backend backend;
    private final @Nullable String name;
    private final Retry retry;
    private final Callable<V> task;
    private boolean cancelled;

    private Attempts(Backend backend, @Nullable String name, Retry retry, Callable<V> task) {
        this.backend = backend;
        this.name = name;
        this.retry = Objects.requireNonNull(retry, "retry");
        this.task = Objects.requireNonNull(task, "task");
    }

    /** See {@link dev.weft.Weft#start(Retry, Callable)}. */
    public static <V> LogicalThread<V> start(Backend backend, @Nullable String name, Retry retry, Callable<V> task) {
        return backend.start(name, new Attempts<>(backend, name, retry, task));
    }

    /** What runs in place of an attempt that an interrupt has come ahead of. */
    public static <V> Callable<V> cancelled() {
        return () -> {
            throw new InterruptedException("interrupted before its next attempt");
        };
    }

    @Override
    public V call() throws InterruptedException {
        Backoff backoff = new Backoff(retry.firstDelay(), retry.longestDelay());
        for (int number = 1; ; number++) {
            try {
                return outcomeOf(startAttempt(number));
            } catch (ExecutionException e) {
                ThreadFailedError failure = failureIn(e);
                if (failure == null) {
                    throw SharedClasses.rethrow(Objects.requireNonNull(e.getCause()));
                }
                if (cancelled || Thread.interrupted()) {
                    InterruptedException interrupted = new InterruptedException("interrupted, and its attempt failed");
                    interrupted.initCause(failure);
                    throw interrupted;
                }
                if (number == retry.attempts()) {
                    throw failure;
                }
            }
            Thread.sleep(backoff.after(number));
        }
    }

    /** The failure for which a task that has thrown this is run again, however many joins have passed it on. Null if there is none. */
    public static @Nullable ThreadFailedError failureIn(@Nullable Throwable thrown) {
        return thrown instanceof ExecutionException || thrown instanceof CompletionException
                ? failureIn(thrown.getCause())
                : thrown instanceof ThreadFailedError failure ? failure : null;
    }

    private LogicalThread<V> startAttempt(int number) {
        String title = "attempt " + number + " of " + backend.describeCurrentThread();
        return backend.startStandIn(name == null ? title : name + ", " + title, task);
    }

    /** Whether the thread of that name is an attempt of the one with that ID. */
    public static boolean isAttemptOf(String id, String name) {
        return name.matches("(?s)(.*, )?attempt \\d+ of " + Pattern.quote(id));
    }

    /** The attempt gets each interrupt too, and decides what comes of it. */
    private V outcomeOf(LogicalThread<V> attempt) throws ExecutionException {
        while (true) {
            try {
                return attempt.join();
            } catch (InterruptedException _) {
                cancelled = true;
            }
        }
    }
}
