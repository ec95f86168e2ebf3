package dev.weft.console;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Weft;
import dev.weft.spi.SharedClasses;
import dev.weft.spi.SubmissionRules;
import dev.weft.thread.api.Ending;
import dev.weft.thread.api.Submitting;
import dev.weft.thread.api.Submitting.Status;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * The calls that are submissions. The {@link Gateway} has claimed each one's key, so that no call of the other kind can have it.
 *
 * <p>A submission's kind is "DIGEST CLASS METHOD ARGUMENTS", a zero character, and the call's name. So a caller reaches only what
 * was started with its request, and any console can find the type of the result.
 */
final class DurableCalls {
    private final ClusterClient client;
    private final ClassLoader application;
    private final Turns turns = new Turns();

    DurableCalls(ClusterClient client, ClassLoader application) {
        this.client = client;
        this.application = application;
    }

    private Submitting submissions() throws InterruptedException {
        return client.require().threads().submissions();
    }

    /** The submission with that ID, if that request has made it. */
    Optional<Status> find(String key, String digest) throws InterruptedException {
        return submissions().find(key).filter(status -> isOf(status, digest));
    }

    private static boolean isOf(Status status, String digest) {
        return status.kind().startsWith(digest + " ");
    }

    /** Throws an {@link HttpError} unless the key may become the ID of that request's submission. */
    void requireFree(String key, String digest) throws InterruptedException {
        if (!SubmissionRules.isId(key)) {
            throw new HttpError(
                    400, "the key of a durable call must not be shaped like a thread's ID; put a word before it");
        }
        if (submissions().find(key).filter(status -> !isOf(status, digest)).isPresent()) {
            throw new HttpError(409, "that Idempotency-Key is the ID of another submission; give each call its own");
        }
    }

    Status submit(String key, String digest, Invocation call) throws InterruptedException {
        String kind = String.join(
                        " ",
                        digest,
                        call.target().type().getName(),
                        call.target().method().getName(),
                        Integer.toString(call.arguments().length))
                + '\0'
                + call.name();
        try {
            var _ = Weft.submit(key, call.asTask(kind));
        } catch (RefusedError refusal) {
            requireFree(key, digest);
            throw refusal;
        }
        return new Status(kind, null);
    }

    /** Returns how it stands then. */
    Status cancel(String key, Status status) throws InterruptedException {
        if (status.ending() != null) {
            return status;
        }
        submissions().cancel(key);
        return submissions().find(key).orElse(status);
    }

    /** Waits that long for its end. */
    Response describe(String key, Status found, Duration wait) throws InterruptedException {
        Status status = found;
        if (status.ending() == null && wait.isPositive()) {
            try {
                status = submissions().join(key, wait.toNanos(), false).orElse(found);
            } catch (TimeoutException _) {
                // It is still running.
            }
        }
        Ending ending = status.ending();
        // A call's readers all wake at its end, and each would have a copy of the result at once.
        String outcome =
                ending == null ? Outcomes.running() : turns.take(key, () -> outcomeOf(key, found.kind(), ending));
        return Response.text(ending == null ? 202 : 200, "application/json", Outcomes.ofCall(key, key, outcome) + "\n");
    }

    private String outcomeOf(String key, String kind, Ending ending) {
        LogicalThread<?> submission = Weft.thread(key);
        try {
            Object result = submission.join(Duration.ofSeconds(5));
            String[] words = kind.split("[ \0]", -1);
            ExposedMethod method = ExposedMethod.find(application, words[1], words[2], Integer.parseInt(words[3]));
            return Outcomes.returned(result, method.resultType());
        } catch (ExecutionException e) {
            return Outcomes.threw(Objects.requireNonNull(e.getCause()));
        } catch (RefusedError | HttpError unreadable) {
            return ending.kind() == Ending.Kind.RETURNED
                    ? Outcomes.resultError("this console's classes cannot read the result: " + unreadable.getMessage())
                    : Outcomes.threw(unreadable);
        } catch (TimeoutException e) {
            throw new HttpError(503, "the call has ended, but its outcome is out of reach now; ask again", e);
        } catch (InterruptedException e) {
            throw SharedClasses.rethrow(e);
        }
    }
}
