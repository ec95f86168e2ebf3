package dev.weft.check.workload;

import dev.weft.LogicalThread;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.check.record.Event;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Submits a task of three steps, perhaps cancels it, and records its outcome beside its {@link Logbook}. Both have the same key. */
final class Submissions {
    private static final int VISIT_MILLIS = 250;
    private static final int MOST_VISITS = 12;

    private Submissions() {}

    /**
     * Its second step keeps coming back to the logbook, which would show an attempt that outlived its turn. Its last charges once.
     *
     * @param failsAfter the step after which its first attempt fails, if there is such a step
     */
    record Task(String key, int visits, int failsAfter) implements Callable<Long> {
        @Override
        public Long call() throws InterruptedException {
            Logbook logbook = Weft.get(Logbook.class, key);
            int attempt = logbook.begin();
            long sum = 0;
            for (int i = 0; i < Logbook.STEPS; i++) {
                int step = i;
                long result = Weft.step("step " + step, () -> run(logbook, attempt, step));
                logbook.wentOn(attempt, step, result);
                sum += result;
                if (attempt == 1 && step == failsAfter) {
                    throw new ThreadFailedError("the check has planned this failure");
                }
            }
            return sum;
        }

        private long run(Logbook logbook, int attempt, int step) throws InterruptedException {
            long result = logbook.run(attempt, step);
            for (int i = 0; step == 1 && i < visits; i++) {
                Thread.sleep(VISIT_MILLIS);
                logbook.visit(attempt);
            }
            if (step == 2) {
                Weft.atomically(key, logbook::charge);
            }
            return result;
        }
    }

    static void run(Session session, RandomGenerator random) {
        long op = session.begin(Event.Kind.SUBMIT, "");
        Task task = new Task(session.keys.key("submission-" + op), random.nextInt(MOST_VISITS), random.nextInt(12));
        long cancelsAfterMillis = random.nextInt(8) == 0 ? random.nextLong(MOST_VISITS * VISIT_MILLIS / 2) : -1;
        session.record(session.attempt(op, () -> {
            LogicalThread<Long> submission = repeating(() -> Weft.submit(task.key, task));
            int mostAttempts = Integer.MAX_VALUE;
            if (cancelsAfterMillis >= 0) {
                Thread.sleep(cancelsAfterMillis);
                mostAttempts = repeating(() -> {
                    submission.cancel();
                    // The one that runs may be yet to note its beginning.
                    return Weft.get(Logbook.class, task.key).read().attempts() + 1;
                });
            }
            record(session, op, submission, mostAttempts, cancelsAfterMillis >= 0);
            repeating(() -> Weft.delete(Logbook.class, task.key));
        }));
    }

    /** For one whose client was killed, perhaps after a cancel, or whose attempt has made its logbook anew. */
    static void sweep(Session session, long op, String key) throws InterruptedException, ExecutionException {
        record(session, op, Weft.thread(key), Integer.MAX_VALUE, true);
    }

    /** The join is not repeated, since no fault may fail it. */
    private static void record(
            Session session, long op, LogicalThread<?> submission, int mostAttempts, boolean mayBeCancelled)
            throws InterruptedException, ExecutionException {
        long result = 0;
        try {
            result = submission.join() instanceof Long sum ? sum : -1;
        } catch (ExecutionException e) {
            boolean isCancel =
                    e.getCause() instanceof InterruptedException || e.getCause() instanceof CancellationException;
            if (!(isCancel && mayBeCancelled)) {
                throw e;
            }
        } catch (ThreadFailedError e) {
            throw new IllegalStateException("a fault has failed the join of " + submission.id(), e);
        }
        Logbook.Page page = repeating(Weft.get(Logbook.class, submission.id())::read);
        session.record(new Event.Submitted(
                op,
                page.attempts(),
                mostAttempts,
                page.overlaps(),
                page.reruns(),
                page.charges(),
                result,
                page.result()));
    }

    private static <T> T repeating(Supplier<T> call) {
        while (true) {
            try {
                return call.get();
            } catch (ThreadFailedError _) {
                LockSupport.parkNanos(200_000_000);
            }
        }
    }
}
