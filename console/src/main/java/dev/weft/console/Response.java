package dev.weft.console;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** What goes back. */
record Response(int status, String type, byte[] body) {
    private static final JsonMapper JSON = JsonMapper.builder()
            .changeDefaultPropertyInclusion(rule -> rule.withValueInclusion(JsonInclude.Include.NON_NULL))
            .build();

    static Response json(int status, Object value) {
        return text(status, "application/json", JSON.writeValueAsString(value) + "\n");
    }

    static Response json(Object value) {
        return json(200, value);
    }

    static Response error(int status, @Nullable String message) {
        return json(status, Map.of("error", String.valueOf(message)));
    }

    static Response text(int status, String type, String text) {
        return new Response(status, type + "; charset=utf-8", text.getBytes(StandardCharsets.UTF_8));
    }
}
