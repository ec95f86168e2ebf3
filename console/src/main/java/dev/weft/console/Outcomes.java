package dev.weft.console;

import dev.weft.ThreadFailedError;
import dev.weft.spi.ExposedCall;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.node.ObjectNode;

/** How a call ended, as the JSON that its claim keeps and callers get. */
final class Outcomes {
    private static final int MAX_MESSAGE_CHARS = 4_096;

    private Outcomes() {}

    static String returned(@Nullable Object result, JavaType declared) {
        try {
            return AppJson.write(state("succeeded").putPOJO("result", result), declared);
        } catch (RuntimeException | StackOverflowError | LinkageError e) {
            String why = e instanceof JacksonException unfit ? unfit.getOriginalMessage() : e.toString();
            return resultError("the result cannot be written as JSON: " + cut(why));
        }
    }

    /** An outcome with no result stays as it is, since its message is short. */
    static String withoutResult(String outcome, String why) {
        return outcome.startsWith("{\"state\":\"succeeded\",\"result\":")
                ? resultError("the result is lost, since " + why)
                : outcome;
    }

    static String resultError(String why) {
        return AppJson.write(state("succeeded").put("resultError", why));
    }

    static String running() {
        return AppJson.write(state("running"));
    }

    /** The outcome is not parsed again, since Jackson writes more than it reads. */
    static String ofCall(String id, String thread, String outcome) {
        String names =
                AppJson.write(AppJson.MAPPER.createObjectNode().put("id", id).put("thread", thread));
        return names.substring(0, names.length() - 1) + "," + outcome.substring(1);
    }

    static String threw(Throwable thrown) {
        if (thrown instanceof ExposedCall.TimedOut) {
            return ended("cancelled", TimeoutException.class, thrown.getMessage());
        }
        if (thrown instanceof ThreadFailedError) {
            return failed(String.valueOf(thrown.getMessage()));
        }
        return ended(
                thrown instanceof InterruptedException || thrown instanceof CancellationException
                        ? "cancelled"
                        : "threw",
                thrown.getClass(),
                maybeMessage(thrown));
    }

    /** The exception is a copy, and its own code may miss a transient field. */
    private static @Nullable String maybeMessage(Throwable thrown) {
        try {
            return thrown.getMessage();
        } catch (RuntimeException _) {
            return null;
        }
    }

    /** The thread died. The method may have run in whole, in part or not at all. */
    static String failed(String why) {
        return ended("failed", ThreadFailedError.class, why);
    }

    private static ObjectNode state(String state) {
        return AppJson.MAPPER.createObjectNode().put("state", state);
    }

    private static String ended(String state, Class<?> type, @Nullable String message) {
        return AppJson.write(state(state).put("exception", type.getName()).put("message", cut(message)));
    }

    private static String cut(@Nullable String message) {
        String text = Objects.requireNonNullElse(message, "");
        return text.substring(0, Math.min(text.length(), MAX_MESSAGE_CHARS));
    }
}
