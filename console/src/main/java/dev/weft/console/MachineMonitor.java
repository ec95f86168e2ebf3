package dev.weft.console;

import dev.weft.config.ClusterConfig;
import dev.weft.config.HttpTokens;
import dev.weft.membership.client.AdminException;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.model.Address;
import dev.weft.survey.Surveyor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One machine's probes, for an orchestrator, and its nodes' metrics. Like the console, it serves TLS unless it is on loopback. */
public final class MachineMonitor implements AutoCloseable {
    /** Probes need no token, so the controllers are asked at most this often. */
    private static final Duration KEPT_FOR = Duration.ofSeconds(1);

    private static final long SILENT_MILLIS = 1_000;

    private final List<String> nodes;
    private final IntPredicate runsController;
    private final Surveyor surveyor;
    private final HttpListener server;

    // These three are guarded by this.
    private @Nullable ClusterStatus status;
    private long staleAt = System.nanoTime();
    private boolean hasCaughtUp;

    /** Serves at once, whether or not the cluster runs. The predicate is given a controller's index. The message of a failure is fit to print. */
    public MachineMonitor(
            ClusterConfig config, HttpTokens tokens, Address listen, List<String> nodes, IntPredicate runsController)
            throws IOException {
        this.nodes = nodes;
        this.runsController = runsController;
        surveyor = new Surveyor(config);
        Router router = new Router(tokens);
        router.open("/healthz", () -> Response.text(200, "text/plain", "ok\n"));
        router.open("/readyz", () -> answer(whyNotReady()));
        nodes.forEach(node -> router.open("/readyz/" + node, () -> answer(whyNotUp(status(), node))));
        router.route("GET", "/metrics", _ -> Prometheus.scrapeNodes(surveyor, nodes));
        InetSocketAddress address = new InetSocketAddress(listen.host(), listen.port());
        try {
            server = new HttpListener(
                    address,
                    address.getAddress().isLoopbackAddress() ? null : ConsoleServer.clusterTls(config),
                    HttpLimits.USUAL,
                    router);
        } catch (IOException e) {
            surveyor.close();
            throw new IOException(
                    "cannot listen on " + listen + " (" + e.getMessage() + "); give a free port with --monitor-port",
                    e);
        }
    }

    private static Response answer(@Nullable String whyNot) {
        return Response.text(
                whyNot == null ? 200 : 503, "text/plain", Objects.requireNonNullElse(whyNot, "ready") + "\n");
    }

    /**
     * The whole cluster must have been ready once with this machine in it, so that a rolling update waits for the copies. Later, another
     * machine's fault leaves this one ready.
     */
    private synchronized @Nullable String whyNotReady() {
        ClusterStatus now = status();
        if (now == null) {
            return "no controller answers";
        }
        for (String node : nodes) {
            String why = whyNotUp(now, node);
            if (why != null) {
                return why;
            }
        }
        if (now.controllers().stream().anyMatch(it -> runsController.test(it.index()) && !it.caughtUp())) {
            return "its controller has not caught up";
        }
        hasCaughtUp |= now.ready();
        return hasCaughtUp ? null : "the cluster has not been ready since this machine started; `weft status` says why";
    }

    private static @Nullable String whyNotUp(@Nullable ClusterStatus status, String node) {
        if (status == null) {
            return "no controller answers";
        }
        for (ClusterStatus.MemberInfo member : status.members()) {
            if (member.profile().isNode() && member.profile().name().equals(node)) {
                if (member.silentMillis() > SILENT_MILLIS) {
                    return node + " is silent";
                }
                return member.draining() ? node + " is drained, or being drained" : null;
            }
        }
        return node + " is not a member";
    }

    private synchronized @Nullable ClusterStatus status() {
        if (System.nanoTime() - staleAt >= 0) {
            try {
                status = surveyor.beginWith(nodes).status();
            } catch (AdminException _) {
                status = null;
            }
            staleAt = System.nanoTime() + KEPT_FOR.toNanos();
        }
        return status;
    }

    @Override
    public void close() {
        server.close();
        surveyor.close();
    }
}
