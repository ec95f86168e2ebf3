package dev.weft.tests.undoing;

import static dev.weft.tests.harness.Promises.EVENTUALLY;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Undoes work with no fault, by a transaction that throws. */
final class Undone {
    interface Work {
        void run() throws Exception;
    }

    static final class Declined extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private Undone() {}

    static void undone(Work work) throws Exception {
        try {
            Weft.atomically(() -> {
                work.run();
                throw new Declined();
            });
        } catch (Declined _) {
            // That is how it is undone.
        }
    }

    /** The transaction does its work, and throws once this thread has done the rest. Returns the result of that. */
    static <T> T undoneAfter(Work work, Callable<T> meanwhile) throws Exception {
        CompletableFuture<Void> worked = new CompletableFuture<>();
        CompletableFuture<Void> over = new CompletableFuture<>();
        LogicalThread<?> transaction = Weft.start(() -> {
            undone(() -> {
                work.run();
                worked.complete(null);
                over.get();
            });
            return null;
        });
        worked.get();
        T result = meanwhile.call();
        over.complete(null);
        transaction.join();
        return result;
    }

    /** All objects with this key are on one node. */
    static String freshKey() {
        return "{" + UUID.randomUUID() + "}";
    }

    /** The thread's result, or "failed", or "refused". */
    static String outcome(LogicalThread<?> thread) throws Exception {
        try {
            return String.valueOf(thread.join(EVENTUALLY));
        } catch (ExecutionException e) {
            return nameOf(e);
        }
    }

    /** Any error but those two is shown in full. */
    static String nameOf(Throwable thrown) {
        for (Throwable cause = thrown; cause != null; cause = cause.getCause()) {
            if (cause instanceof ThreadFailedError || cause instanceof RefusedError) {
                return cause instanceof RefusedError ? "refused" : "failed";
            }
        }
        return thrown.toString();
    }
}
