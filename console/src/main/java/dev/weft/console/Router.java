package dev.weft.console;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.config.HttpTokens;
import dev.weft.membership.client.AdminException;
import dev.weft.survey.NoSuchThreadException;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the token, finds the handler, and turns whatever goes wrong into a status and a message. */
final class Router implements HttpListener.Service {
    private static final Logger LOG = LoggerFactory.getLogger(Router.class);
    private static final String BEARER = "Bearer ";

    /** Answers one kind of request. An IllegalArgumentException is the caller's fault, and written for them. */
    interface Handler {
        Response handle(Request request) throws IOException, InterruptedException;
    }

    private record Route(Access needs, String method, Pattern path, Set<String> parameters, Handler handler) {}

    private final HttpTokens tokens;
    private final Map<String, Supplier<Response>> open = new HashMap<>();
    private final List<Route> guarded = new ArrayList<>();

    Router(HttpTokens tokens) {
        this.tokens = tokens;
    }

    /** A GET that needs no token. Nothing that a stranger sends with it is kept. */
    void open(String path, Supplier<Response> handler) {
        open.put(path, handler);
    }

    /** A route for operators only. */
    void route(String method, String path, Handler handler, String... parameters) {
        route(Access.OPERATOR, method, path, handler, parameters);
    }

    /** The path may have one {@code {id}}. */
    void route(Access needs, String method, String path, Handler handler, String... parameters) {
        Pattern pattern = Pattern.compile(path.replace("{id}", "([^/]+)"));
        guarded.add(new Route(needs, method, pattern, new TreeSet<>(List.of(parameters)), handler));
    }

    @Override
    public boolean trusts(HttpRequest head) {
        return accessOf(head) != Access.NONE;
    }

    @Override
    public Response respond(HttpRequest head, byte[] body) {
        try {
            return dispatch(head, body);
        } catch (HttpError e) {
            return Response.error(e.status, e.getMessage());
        } catch (IllegalArgumentException e) {
            return Response.error(400, e.getMessage());
        } catch (NoSuchThreadException e) {
            return Response.error(404, e.getMessage());
        } catch (AdminException | ThreadFailedError | RefusedError | InterruptedException e) {
            return Response.error(503, "the cluster cannot answer now, so try again: " + e.getMessage());
        } catch (IOException | RuntimeException | Error e) {
            LOG.error("A request failed", e);
            return Response.error(500, "the console failed; its log says why");
        }
    }

    private Response dispatch(HttpRequest head, byte[] body) throws IOException, InterruptedException {
        String method =
                head.method().equals(HttpMethod.HEAD) ? "GET" : head.method().name();
        URI target = URI.create(head.uri());
        String path = Objects.requireNonNullElse(target.getRawPath(), "");
        Supplier<Response> unguarded = open.get(path);
        if (unguarded != null && method.equals("GET")) {
            return unguarded.get();
        }
        Access access = accessOf(head);
        if (access == Access.NONE) {
            return Response.error(
                            401,
                            "send the header \"Authorization: Bearer TOKEN\", with the cluster's http.token or"
                                    + " dispatcher.token")
                    .with("WWW-Authenticate", "Bearer");
        }
        List<String> allowed = new ArrayList<>();
        for (Route route : guarded) {
            Matcher match = route.path.matcher(path);
            if (match.matches()) {
                if (!access.includes(route.needs)) {
                    throw new HttpError(
                            403, "the dispatchers' token only starts, follows and cancels calls; send http.token");
                }
                if (!route.method.equals(method)) {
                    allowed.add(route.method);
                    continue;
                }
                return route.handler.handle(new Request(
                        head.headers(),
                        target.getRawQuery(),
                        body,
                        match.groupCount() == 0 ? "" : decode(match.group(1)),
                        route.parameters));
            }
        }
        if (!allowed.isEmpty()) {
            return Response.error(405, "this path takes " + String.join(" or ", allowed))
                    .with("Allow", String.join(", ", allowed));
        }
        throw new HttpError(404, "there is no such path; docs/http-api.md lists them");
    }

    /** An ID is decoded after the path has been split, since it may have a slash. */
    private static String decode(String segment) {
        return URI.create("/id" + segment).getPath().substring("/id".length());
    }

    private Access accessOf(HttpRequest head) {
        String header = head.headers().get("Authorization");
        if (header == null || !header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            return Access.NONE;
        }
        String sent = header.substring(BEARER.length()).strip();
        if (matches(sent, tokens.operator())) {
            return Access.OPERATOR;
        }
        return matches(sent, tokens.dispatcher()) ? Access.DISPATCHER : Access.NONE;
    }

    /** The time that this takes depends only on the length of what was sent. */
    private static boolean matches(String sent, @Nullable String token) {
        return token != null
                && MessageDigest.isEqual(sent.getBytes(StandardCharsets.UTF_8), token.getBytes(StandardCharsets.UTF_8));
    }
}
