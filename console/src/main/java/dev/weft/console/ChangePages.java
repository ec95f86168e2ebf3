package dev.weft.console;

import dev.weft.ThreadFailedError;
import dev.weft.thread.LineFeed;
import dev.weft.thread.ObjectViews;
import dev.weft.thread.ThreadRuntime;
import dev.weft.thread.api.RefusedCursorException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Serves feeds of changes, for the operator's token. Each request is a feed of its own, so any console can answer the next. */
final class ChangePages {
    private static final String PATH = "/v1/changes/{id}";
    private static final int MOST_WAIT_SECONDS = 300;

    /** An object whose text is longer has an error in place of its state. */
    private static final int MOST_CHARS = 4 << 20;

    private record Classes(ThreadRuntime threads, ObjectViews views) {}

    private final ClusterClient client;

    /** The nodes' classes are remembered, so that no one node's fault holds up a request. */
    private volatile @Nullable Classes known;

    ChangePages(ClusterClient client) {
        this.client = client;
    }

    /** A large cluster's cursor is too long for a URL, so it can also be a request's body. */
    void route(Router router) {
        router.route("GET", PATH, request -> changes(request, request.text("cursor")), "cursor", "wait");
        router.route(
                "POST", PATH, request -> changes(request, new String(request.body(), StandardCharsets.UTF_8)), "wait");
    }

    private Response changes(Request request, String cursor) throws InterruptedException {
        Duration wait = Duration.ofSeconds(request.number("wait", 0, MOST_WAIT_SECONDS));
        try (LineFeed feed = open(request.id(), cursor.isEmpty() ? null : cursor)) {
            String lines = feed.pollEveryNode(wait).stream()
                    .map(ObjectViews.Line::json)
                    .collect(Collectors.joining(","));
            return Response.text(
                    200, "application/json", "{\"changes\":[" + lines + "],\"cursor\":\"" + feed.cursor() + "\"}\n");
        } catch (RefusedCursorException e) {
            return Response.error(410, e.getMessage());
        } catch (IllegalStateException e) {
            return Response.error(503, e.getMessage());
        }
    }

    private LineFeed open(String type, @Nullable String cursor) throws InterruptedException {
        ThreadRuntime threads = client.require().threads();
        Classes last = known;
        if (last != null && last.threads.equals(threads)) {
            try {
                return last.views.changes(type, cursor, MOST_CHARS);
            } catch (IllegalArgumentException _) {
                // The nodes may have got the class since.
            }
        }
        ObjectViews views = askForClasses(threads);
        known = new Classes(threads, views);
        return views.changes(type, cursor, MOST_CHARS);
    }

    private static ObjectViews askForClasses(ThreadRuntime threads) {
        try {
            return new ObjectViews(threads);
        } catch (ThreadFailedError _) {
            return new ObjectViews(threads); // that node has gone, so another is asked
        }
    }
}
