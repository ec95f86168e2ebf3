package dev.weft.console;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a handler may know of a request. */
final class Request {
    static final int MAX_BODY_BYTES = 1 << 20;

    private final HttpExchange exchange;
    private final String id;
    private final byte[] body;
    private final Map<String, String> parameters = new HashMap<>();

    /** {@code id} is the path's variable part, if it has one. */
    Request(HttpExchange exchange, String id, Set<String> allowedParameters) throws IOException {
        this.exchange = exchange;
        this.id = id;
        // Until its body has been read, wanted or not, the server's limit on sending a request would cut a long wait.
        body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
        if (body.length > MAX_BODY_BYTES) {
            throw new HttpError(413, "a request's body takes at most " + MAX_BODY_BYTES + " bytes");
        }
        String query = exchange.getRequestURI().getRawQuery();
        for (String pair : query == null || query.isEmpty() ? new String[0] : query.split("&", -1)) {
            String[] halves = pair.split("=", 2);
            if (!allowedParameters.contains(halves[0])) {
                throw new HttpError(
                        400, "\"" + halves[0] + "\" is not a parameter here; there are " + allowedParameters);
            }
            parameters.put(halves[0], URLDecoder.decode(halves.length == 2 ? halves[1] : "", StandardCharsets.UTF_8));
        }
    }

    String id() {
        return id;
    }

    @Nullable
    String header(String name) {
        return exchange.getRequestHeaders().getFirst(name);
    }

    /** Those of the headers that were sent. One that was sent several times is a list. */
    Map<String, String> headers(String... names) {
        Map<String, String> sent = new HashMap<>();
        for (String name : names) {
            List<String> values = exchange.getRequestHeaders().get(name);
            if (values != null) {
                sent.put(name, String.join(",", values));
            }
        }
        return sent;
    }

    /** Empty if it is not given. */
    String text(String name) {
        return parameters.getOrDefault(name, "");
    }

    int number(String name, int absent, int most) {
        String text = text(name);
        if (text.isEmpty()) {
            return absent;
        }
        if (!text.matches("[0-9]{1,9}") || Integer.parseInt(text) > most) {
            throw new HttpError(400, name + " takes a whole number up to " + most + ", not \"" + text + "\"");
        }
        return Integer.parseInt(text);
    }

    byte[] body() {
        return body;
    }
}
