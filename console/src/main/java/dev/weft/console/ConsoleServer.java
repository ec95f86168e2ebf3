package dev.weft.console;

import dev.weft.config.ClusterConfig;
import dev.weft.config.Credentials;
import dev.weft.config.HttpTokens;
import dev.weft.inspect.LockState;
import dev.weft.inspect.RecentCalls;
import dev.weft.inspect.ThreadState;
import dev.weft.member.MemberOptions;
import dev.weft.model.Address;
import dev.weft.survey.Deadlocks;
import dev.weft.survey.Intervention;
import dev.weft.survey.LockList;
import dev.weft.survey.StitchedStack;
import dev.weft.survey.Surveyor;
import dev.weft.survey.ThreadList;
import dev.weft.survey.TimeReport;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens, and says which handler has which path. */
public final class ConsoleServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ConsoleServer.class);
    private static final int MAX_WAIT_SECONDS = 60;
    private static final List<String> SCRIPTS = List.of(
            "api",
            "console",
            "dom",
            "feed",
            "format",
            "json",
            "kept",
            "lists",
            "objects",
            "overview",
            "paging",
            "slow",
            "thread",
            "tiles",
            "warnings");

    /**
     * How to serve.
     *
     * @param identity null for the cluster's own certificate, and then no TLS on loopback
     * @param member how to join as a client, to run calls and to show objects
     * @param runsCalls whether the member has the application's jar
     */
    public record Options(
            ClusterConfig config,
            HttpTokens tokens,
            Address listen,
            @Nullable TlsFiles identity,
            MemberOptions member,
            boolean runsCalls) {}

    /** A certificate chain and its PKCS #8 key, in PEM. */
    public record TlsFiles(Path certificate, Path key) {}

    private final HttpListener server;
    private final Address listen;
    private final boolean secure;
    private final Surveyor surveyor;
    private final @Nullable Gateway gateway;
    private final ClusterClient client;
    private final @Nullable CertificateFiles certificate;
    private final @Nullable Thread reloader;

    /** Serves at once, whether or not the cluster runs. The message of a failure is fit to print. */
    public ConsoleServer(Options options) throws IOException {
        listen = options.listen;
        InetSocketAddress address = new InetSocketAddress(listen.host(), listen.port());
        if (address.isUnresolved()) {
            throw new IOException("the host " + listen.host() + " is unknown; give an address of this machine");
        }
        secure = options.identity != null || !address.getAddress().isLoopbackAddress();
        certificate = options.identity == null ? null : new CertificateFiles(options.identity, InstantSource.system());
        Supplier<SslContext> tls =
                certificate != null ? certificate::context : secure ? clusterTls(options.config) : null;
        surveyor = new Surveyor(options.config);
        gateway = options.runsCalls ? new Gateway(options.member) : null;
        client = gateway != null ? gateway.client : new ClusterClient(options.member, () -> {});
        Router router = new Router(options.tokens);
        routeOpen(router);
        routeCalls(router);
        routeInspection(router);
        new ObjectPages(client).route(router);
        new ChangePages(client).route(router);
        try {
            server = new HttpListener(address, tls, HttpLimits.USUAL, router);
        } catch (IOException e) {
            surveyor.close();
            throw new IOException(
                    "cannot listen on " + listen + " (" + e.getMessage()
                            + "); give a free port of this machine with --listen",
                    e);
        }
        reloader = certificate == null
                ? null
                : Thread.ofPlatform().name("certificate-reloader").daemon().start(certificate::keepReloading);
    }

    public Address address() {
        return new Address(listen.host(), server.port());
    }

    public String url() {
        return (secure ? "https://" : "http://") + address() + "/";
    }

    @Override
    public void close() {
        server.close();
        if (reloader != null) {
            reloader.interrupt();
        }
        client.close();
        surveyor.close();
    }

    static Supplier<SslContext> clusterTls(ClusterConfig config) throws IOException {
        Credentials own = config.credentials();
        SslContext context = SslContextBuilder.forServer(own.privateKey(), own.certificate())
                .sslProvider(SslProvider.JDK)
                .build();
        return () -> context;
    }

    /** Whether this console, whatever the cluster's state, can do its work. */
    private boolean isFit() {
        return (gateway == null || gateway.trouble().isEmpty()) && (certificate == null || !certificate.hasExpired());
    }

    private List<String> troubles() {
        List<String> troubles = new ArrayList<>();
        if (gateway != null) {
            gateway.trouble().ifPresent(troubles::add);
        }
        if (certificate != null) {
            certificate.trouble().ifPresent(troubles::add);
        }
        return troubles;
    }

    private void routeOpen(Router router) throws IOException {
        serveFile(router, "/", "index.html", "text/html");
        serveFile(router, "/console.css", "console.css", "text/css");
        for (String script : SCRIPTS) {
            serveFile(router, "/" + script + ".js", script + ".js", "text/javascript");
        }
        Readiness readiness = new Readiness(() -> surveyor.begin().status());
        router.open("/healthz", () -> Response.text(200, "text/plain", "ok\n"));
        router.open(
                "/readyz",
                () -> isFit() && readiness.isServing()
                        ? Response.text(200, "text/plain", "ready\n")
                        : Response.text(503, "text/plain", "not ready\n"));
    }

    private static void serveFile(Router router, String path, String name, String type) throws IOException {
        try (InputStream in = Objects.requireNonNull(ConsoleServer.class.getResourceAsStream(name))) {
            Response file = Response.text(200, type, new String(in.readAllBytes(), StandardCharsets.UTF_8));
            router.open(path, () -> file);
        }
    }

    private void routeInspection(Router router) {
        router.route("GET", "/metrics", _ -> Prometheus.scrape(surveyor, true));
        router.route("GET", "/metrics/cluster", _ -> Prometheus.scrape(surveyor, false));
        router.route("GET", "/v1/overview", _ -> Response.json(Overview.of(surveyor.begin(), troubles())));
        router.route("GET", "/v1/deadlocks", _ -> Response.json(Deadlocks.of(surveyor.begin())));
        router.route("GET", "/v1/locks", this::locks, "object", "limit", "named");
        router.route("GET", "/v1/slow", this::slow, "by", "minutes", "limit");
        router.route(
                "GET", "/v1/threads", this::threads, "name", "minAgeSeconds", "state", "object", "search", "limit");
        router.route(
                "GET", "/v1/threads/{id}", request -> Response.json(StitchedStack.of(surveyor.begin(), request.id())));
        router.route(
                "POST",
                "/v1/threads/{id}/interrupt",
                request -> logged(Intervention.interrupt(surveyor, request.id())));
        router.route("POST", "/v1/threads/{id}/cancel", request -> logged(Intervention.cancel(surveyor, request.id())));
        router.route("POST", "/v1/threads/{id}/kill", request -> logged(Intervention.kill(surveyor, request.id())));
    }

    private Response locks(Request request) throws InterruptedException {
        int limit = request.number("limit", 20, ThreadList.MAX_LIMIT);
        int named = request.number("named", LockState.NAMED, LockState.MOST_NAMED);
        return Response.json(LockList.of(surveyor.begin(), request.text("object"), limit, named));
    }

    private Response slow(Request request) throws InterruptedException {
        String by = request.text("by");
        int minutes = request.number("minutes", 5, RecentCalls.MINUTES);
        int limit = request.number("limit", 10, ThreadList.MAX_LIMIT);
        return Response.json(TimeReport.of(surveyor, by.isEmpty() ? "own" : by, minutes, limit));
    }

    private Response threads(Request request) throws InterruptedException {
        String state = request.text("state");
        ThreadList.Filter filter = new ThreadList.Filter(
                request.text("name"),
                1_000L * request.number("minAgeSeconds", 0, Integer.MAX_VALUE),
                state.isEmpty() ? null : ThreadState.parse(state),
                request.text("object"),
                request.text("search"),
                request.number("limit", 50, ThreadList.MAX_LIMIT));
        return Response.json(ThreadList.of(surveyor.begin(), filter));
    }

    private static Response logged(Intervention intervention) {
        // A submission's ID is a user's text, which must not pass for lines of the log.
        LOG.info("On request: {}", intervention.message().replaceAll("\\p{Cc}", "?"));
        return Response.json(intervention.done() ? 200 : 202, intervention);
    }

    private void routeCalls(Router router) {
        router.route(Access.DISPATCHER, "POST", "/v1/run", this::run);
        router.route(Access.DISPATCHER, "POST", "/v1/calls", this::start, "wait");
        router.route(
                Access.DISPATCHER,
                "GET",
                "/v1/calls/{id}",
                request -> gateway().get(request.id(), wait(request)),
                "wait");
        router.route(
                Access.DISPATCHER,
                "POST",
                "/v1/calls/{id}/cancel",
                request -> gateway().cancel(request.id(), wait(request)),
                "wait");
    }

    private Response run(Request request) throws InterruptedException {
        if (request.header("Idempotency-Key") != null) {
            throw new HttpError(
                    400, "a repeat of a run would run again, whatever its Idempotency-Key; send it to /v1/calls");
        }
        return gateway().run(request.body(), context(request));
    }

    private Response start(Request request) throws InterruptedException {
        String key = request.header("Idempotency-Key");
        if (key == null) {
            throw new HttpError(400, "send an Idempotency-Key header, such as a UUID; a retry must send the same one");
        }
        return gateway().start(key, request.body(), context(request), wait(request));
    }

    private static Map<String, String> context(Request request) {
        return request.headers("traceparent", "tracestate", "baggage");
    }

    private static Duration wait(Request request) {
        return Duration.ofSeconds(request.number("wait", 0, MAX_WAIT_SECONDS));
    }

    private Gateway gateway() {
        if (gateway == null) {
            throw new HttpError(501, "this console runs no calls; start it with --app and the application's jar");
        }
        return gateway;
    }
}
