package dev.weft.console;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** What goes back. */
record Response(int status, Map<String, String> headers, byte[] body) {
    private static final JsonMapper JSON = JsonMapper.builder()
            .changeDefaultPropertyInclusion(rule -> rule.withValueInclusion(JsonInclude.Include.NON_NULL))
            .build();

    static Response json(int status, Object value) {
        // As bytes, half of a surrogate pair is escaped and not replaced.
        return text(
                status, "application/json", new String(JSON.writeValueAsBytes(value), StandardCharsets.UTF_8) + "\n");
    }

    static Response json(Object value) {
        return json(200, value);
    }

    static Response error(int status, @Nullable String message) {
        return json(status, Map.of("error", String.valueOf(message)));
    }

    static Response text(int status, String type, String text) {
        return new Response(
                status, Map.of("Content-Type", type + "; charset=utf-8"), text.getBytes(StandardCharsets.UTF_8));
    }

    Response with(String header, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(header, value);
        return new Response(status, more, body);
    }
}
