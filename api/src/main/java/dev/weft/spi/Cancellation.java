package dev.weft.spi;

import dev.weft.Action;
import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The methods of {@link dev.weft.Weft} that are the same on every backend, given its {@link Signals}. */
public final class Cancellation {
    /** A chain of causes can be a ring. */
    private static final int MOST_CAUSES = 32;

    private Cancellation() {}

    public static <V extends @Nullable Object, X extends Exception> V within(
            Signals signals, Duration limit, Action<V, X> body) throws X, TimeoutException {
        InterruptWatch outer = signals.watch;
        try (InterruptWatch watch = InterruptWatch.open(signals::statusWasSet)) {
            signals.watch = watch;
            return withinWatch(signals, limit, body);
        } finally {
            signals.watch = outer;
        }
    }

    private static <V extends @Nullable Object, X extends Exception> V withinWatch(
            Signals signals, Duration limit, Action<V, X> body) throws X, TimeoutException {
        int scope = signals.begin(Signals.Kind.WITHIN, limit, 0);
        try {
            V result = body.run();
            signals.requireNoneMerged(scope);
            return result;
        } catch (Exception e) {
            signals.requireNoneMerged(scope);
            if (!signals.wasUsed(scope, wrapsInterrupt(e)) && !signals.wasUsedUnseen(scope, e)) {
                throw e;
            }
            signals.restoreUsedAfter(scope);
            TimeoutException timeout =
                    new TimeoutException("the limit of " + TimeUnit.MILLISECONDS.convert(limit) + " ms has passed");
            timeout.initCause(e);
            throw timeout;
        } finally {
            signals.end(scope);
            signals.requireNoneMissed();
        }
    }

    private static boolean wrapsInterrupt(Throwable thrown) {
        Throwable next = thrown;
        for (int i = 0; i < MOST_CAUSES && next != null && !(next instanceof InterruptedException); i++) {
            next = next.getCause();
        }
        return next instanceof InterruptedException;
    }

    public static <V extends @Nullable Object, X extends Exception> V uncancellable(Signals signals, Action<V, X> body)
            throws X {
        int scope = signals.begin(Signals.Kind.UNCANCELLABLE, Duration.ZERO, 0);
        try {
            return body.run();
        } finally {
            signals.end(scope);
        }
    }

    public static <V> List<V> firstOf(
            Backend backend, int count, Duration limit, Collection<? extends Callable<V>> tasks)
            throws InterruptedException {
        if (count < 0) {
            throw new IllegalArgumentException("the count is negative: " + count);
        }
        long start = System.nanoTime();
        long nanos = Math.max(0, TimeUnit.NANOSECONDS.convert(limit));
        List<Callable<V>> all = List.copyOf(tasks);
        Signals signals = backend.signals();
        int scope = signals.begin(Signals.Kind.FIRST_OF, Duration.ZERO, 0);
        try {
            BlockingQueue<Future<V>> ended = new LinkedBlockingQueue<>();
            for (Callable<V> task : all) {
                CompletableFuture<V> child = backend.fork(task).toFuture();
                var _ = child.whenComplete((_, _) -> ended.add(child));
            }
            List<V> results = new ArrayList<>();
            for (int left = all.size(); left > 0 && results.size() < count; left--) {
                Future<V> child = ended.poll(nanos - (System.nanoTime() - start), TimeUnit.NANOSECONDS);
                if (child == null) {
                    break;
                } else if (child.state() == Future.State.SUCCESS) {
                    results.add(child.resultNow());
                } else if (child.state() == Future.State.FAILED
                        && child.exceptionNow() instanceof RefusedError refusal) {
                    throw refusal;
                }
            }
            return results;
        } finally {
            signals.end(scope);
            signals.requireNoneMissed();
        }
    }

    /**
     * See {@link LogicalThread#toFuture}.
     *
     * @param mayRejoin whether this process can still join its cluster again, once it has lost its lease
     */
    public static <V> CompletableFuture<V> toFuture(LogicalThread<V> thread, BooleanSupplier mayRejoin) {
        CompletableFuture<V> future = new CompletableFuture<>() {
            // Once this is set, the thread's end may be the cancel's doing, and does not complete the future.
            private final AtomicBoolean isCancelling = new AtomicBoolean();

            // The thread comes first, since completing runs the stages, and those may be slow or wait for it.
            @Override
            public boolean cancel(boolean mayInterruptIfRunning) {
                try {
                    if (!isDone() && !isCancelling.getAndSet(true)) {
                        thread.cancel();
                    }
                } finally {
                    super.completeExceptionally(new CancellationException());
                }
                return isCancelled();
            }

            @Override
            public boolean complete(V value) {
                return !isCancelling.get() && super.complete(value);
            }

            @Override
            public boolean completeExceptionally(Throwable thrown) {
                return !isCancelling.get() && super.completeExceptionally(thrown);
            }
        };
        Thread.ofVirtual().name("weft-future").start(() -> {
            try {
                future.complete(joinThroughFailures(thread, mayRejoin));
            } catch (ExecutionException e) {
                future.completeExceptionally(Objects.requireNonNullElse(e.getCause(), e));
            } catch (InterruptedException | RuntimeException | Error e) {
                future.completeExceptionally(e);
            }
        });
        return future;
    }

    /** A join's own failure says nothing of the thread, which may live on. */
    private static <V> V joinThroughFailures(LogicalThread<V> thread, BooleanSupplier mayRejoin)
            throws InterruptedException, ExecutionException {
        while (true) {
            try {
                return thread.join();
            } catch (ThreadFailedError e) {
                if (!mayRejoin.getAsBoolean()) {
                    throw e;
                }
            }
        }
    }
}
