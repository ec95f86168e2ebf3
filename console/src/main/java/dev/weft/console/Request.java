package dev.weft.console;

import io.netty.handler.codec.http.HttpHeaders;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a handler may know of a request. */
final class Request {
    private final HttpHeaders headers;
    private final String id;
    private final byte[] body;
    private final Map<String, String> parameters = new HashMap<>();

    /** {@code id} is the path's variable part, if it has one. */
    Request(HttpHeaders headers, @Nullable String query, byte[] body, String id, Set<String> allowedParameters) {
        this.headers = headers;
        this.id = id;
        this.body = body;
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
        return headers.get(name);
    }

    /** Those of the headers that were sent. One that was sent several times is a list. */
    Map<String, String> headers(String... names) {
        Map<String, String> sent = new HashMap<>();
        for (String name : names) {
            List<String> values = headers.getAll(name);
            if (!values.isEmpty()) {
                sent.put(name, String.join(",", values));
            }
        }
        return sent;
    }

    /** Empty if it is not given. */
    String text(String name) {
        return parameters.getOrDefault(name, "");
    }

    /** It may be empty. */
    String required(String name) {
        String text = parameters.get(name);
        if (text == null) {
            throw new HttpError(400, "give the parameter " + name);
        }
        return text;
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
