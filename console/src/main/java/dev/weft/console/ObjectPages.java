package dev.weft.console;

import dev.weft.thread.ObjectViews;
import dev.weft.thread.Scan;
import java.util.Map;
import java.util.StringJoiner;

/** Shows objects' saved states. They are the application's data, so only the operator's token may see them. */
final class ObjectPages {
    private static final int MAX_LIMIT = 10_000;

    /** A list ends with the object that takes it past this, and has an error for one that is longer by itself. */
    private static final int MAX_CHARS = 4 << 20;

    private final ClusterClient client;

    ObjectPages(ClusterClient client) {
        this.client = client;
    }

    void route(Router router) {
        router.route("GET", "/v1/classes", _ -> Response.json(Map.of("classes", views().classes())));
        router.route("GET", "/v1/object", this::one, "class", "key");
        router.route("GET", "/v1/objects", this::some, "class", "limit");
    }

    private Response one(Request request) throws InterruptedException {
        String type = request.required("class");
        String key = request.required("key");
        return json(views().one(type, key)
                .orElseThrow(() -> new HttpError(404, "there is no " + type + "[" + key + "]"))
                .json());
    }

    private Response some(Request request) throws InterruptedException {
        int left = request.number("limit", 20, MAX_LIMIT);
        Scan scan = views().all(request.required("class"), MAX_CHARS);
        StringJoiner objects = new StringJoiner(",");
        while (left-- > 0 && objects.length() < MAX_CHARS && scan.hasNext()) {
            objects.add(ObjectViews.Line.of(scan.next()).json());
        }
        return json("{\"objects\":[" + objects + "],\"more\":" + scan.hasNext() + "}");
    }

    private ObjectViews views() throws InterruptedException {
        return new ObjectViews(client.require().threads());
    }

    private static Response json(String text) {
        return Response.text(200, "application/json", text + "\n");
    }
}
