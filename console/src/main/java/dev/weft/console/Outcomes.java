package dev.weft.console;

import dev.weft.ThreadFailedError;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/** How a call ended, as the JSON that its claim keeps and callers get. */
final class Outcomes {
    private static final int MAX_MESSAGE_CHARS = 4_096;

    private Outcomes() {}

    static String returned(@Nullable Object result) {
        ObjectNode outcome = state("succeeded");
        try {
            String json = AppJson.MAPPER.writeValueAsString(outcome.deepCopy().putPOJO("result", result));
            if (json.getBytes(StandardCharsets.UTF_8).length <= Request.MAX_BODY_BYTES) {
                return json;
            }
            outcome.put("resultError", "the result is over " + Request.MAX_BODY_BYTES + " bytes as JSON");
        } catch (JacksonException e) {
            outcome.put("resultError", "the result cannot be written as JSON: " + e.getOriginalMessage());
        }
        return outcome.toString();
    }

    static String threw(Throwable thrown) {
        if (thrown instanceof ThreadFailedError) {
            return failed(String.valueOf(thrown.getMessage()));
        }
        return ended(
                thrown instanceof InterruptedException ? "cancelled" : "threw", thrown.getClass(), thrown.getMessage());
    }

    /** The thread died. The method may have run in whole, in part or not at all. */
    static String failed(String why) {
        return ended("failed", ThreadFailedError.class, why);
    }

    static ObjectNode state(String state) {
        return AppJson.MAPPER.createObjectNode().put("state", state);
    }

    private static String ended(String state, Class<?> type, @Nullable String message) {
        String text = Objects.requireNonNullElse(message, "");
        return state(state)
                .put("exception", type.getName())
                .put("message", text.substring(0, Math.min(text.length(), MAX_MESSAGE_CHARS)))
                .toString();
    }
}
