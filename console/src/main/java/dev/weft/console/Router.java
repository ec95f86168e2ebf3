package dev.weft.console;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.membership.AdminException;
import dev.weft.survey.NoSuchThreadException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the token, finds the handler, and turns whatever goes wrong into a status and a message. */
final class Router implements HttpHandler {
    private static final Logger LOG = LoggerFactory.getLogger(Router.class);
    private static final String BEARER = "Bearer ";

    /** Answers one kind of request. An IllegalArgumentException is the caller's fault, and written for them. */
    interface Handler {
        Response handle(Request request) throws IOException, InterruptedException;
    }

    private record Route(String method, Pattern path, Set<String> parameters, Handler handler) {}

    private final byte[] token;
    private final Map<String, Handler> open = new HashMap<>();
    private final List<Route> guarded = new ArrayList<>();

    Router(String token) {
        this.token = token.getBytes(StandardCharsets.UTF_8);
    }

    /** A GET that needs no token. */
    void open(String path, Handler handler) {
        open.put(path, handler);
    }

    /** The path may have one {@code {id}}. */
    void route(String method, String path, Handler handler, String... parameters) {
        Pattern pattern = Pattern.compile(path.replace("{id}", "([^/]+)"));
        guarded.add(new Route(method, pattern, new TreeSet<>(List.of(parameters)), handler));
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            Response response = respond(exchange);
            Headers headers = exchange.getResponseHeaders();
            headers.set("Content-Type", response.type());
            headers.set("Cache-Control", "no-store");
            headers.set("X-Content-Type-Options", "nosniff");
            headers.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; form-action 'none'");
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.sendResponseHeaders(response.status(), -1);
            } else {
                exchange.sendResponseHeaders(response.status(), response.body().length);
                exchange.getResponseBody().write(response.body());
            }
        }
    }

    private Response respond(HttpExchange exchange) throws IOException {
        try {
            return dispatch(exchange);
        } catch (HttpError e) {
            return Response.error(e.status, e.getMessage());
        } catch (IllegalArgumentException e) {
            return Response.error(400, e.getMessage());
        } catch (NoSuchThreadException e) {
            return Response.error(404, e.getMessage());
        } catch (AdminException | ThreadFailedError | RefusedError | InterruptedException e) {
            return Response.error(503, "the cluster cannot answer now, so try again: " + e.getMessage());
        } catch (RuntimeException | Error e) {
            LOG.error("A request failed", e);
            return Response.error(500, "the console failed; its log says why");
        }
    }

    private Response dispatch(HttpExchange exchange) throws IOException, InterruptedException {
        String method = exchange.getRequestMethod().equals("HEAD") ? "GET" : exchange.getRequestMethod();
        String path = exchange.getRequestURI().getPath();
        Handler unguarded = open.get(path);
        if (unguarded != null && method.equals("GET")) {
            return unguarded.handle(new Request(exchange, "", Set.of()));
        }
        if (!hasToken(exchange)) {
            exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
            throw new HttpError(401, "send the header \"Authorization: Bearer TOKEN\", with the cluster's http.token");
        }
        for (Route route : guarded) {
            Matcher match = route.path.matcher(path);
            if (match.matches()) {
                if (!route.method.equals(method)) {
                    exchange.getResponseHeaders().set("Allow", route.method);
                    throw new HttpError(405, "this path takes " + route.method);
                }
                return route.handler.handle(
                        new Request(exchange, match.groupCount() == 0 ? "" : match.group(1), route.parameters));
            }
        }
        throw new HttpError(404, "there is no such path; docs/http-api.md lists them");
    }

    /** The time that this takes depends only on the length of what was sent. */
    private boolean hasToken(HttpExchange exchange) {
        String header = exchange.getRequestHeaders().getFirst("Authorization");
        return header != null
                && header.regionMatches(true, 0, BEARER, 0, BEARER.length())
                && MessageDigest.isEqual(
                        header.substring(BEARER.length()).strip().getBytes(StandardCharsets.UTF_8), token);
    }
}
