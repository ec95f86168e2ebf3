package dev.weft.bench;

import dev.weft.config.ClusterConfig;
import dev.weft.local.Installation;
import dev.weft.local.LocalCluster;
import dev.weft.local.Server;
import dev.weft.local.os.Folders;
import dev.weft.membership.client.Admin;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.model.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A Weft cluster that runs the Kestrel example, on this machine or on many. */
record WeftTestbed(Path dir, Optional<LocalCluster> own) implements Testbed {
    private static final Duration ANSWER_LIMIT = Duration.ofSeconds(10);
    private static final Duration READY_LIMIT = Duration.ofMinutes(5);

    /** The application that the cluster's nodes must run. */
    static List<Path> app() {
        Installation weft = Installation.current();
        return List.of(weft.app("weft-kestrel"), weft.app("weft-bench-kestrel"));
    }

    @Override
    public ProcessBuilder driver(String name) {
        return client(name, "dev.weft.bench.kestrel.KestrelPlanner");
    }

    @Override
    public List<String> dispatcher(String name) {
        return client(name, "dev.weft.bench.kestrel.KestrelDesk").command();
    }

    private ProcessBuilder client(String name, String mainClass) {
        List<String> options = own.isPresent() ? Server.crowdingOptions(nodes().size()) : List.of();
        return Installation.current().client(dir, app(), options, name, mainClass, List.of());
    }

    @Override
    public Map<String, Long> nodes() {
        Map<String, Long> pids = new TreeMap<>();
        for (ClusterStatus.MemberInfo member : status().members()) {
            if (member.profile().isNode() && isHere(member.profile().address())) {
                pids.put(member.profile().name(), member.profile().process().pid());
            }
        }
        return pids;
    }

    @Override
    public Map<String, Long> controllers() {
        return status().controllers().stream()
                .filter(controller -> controller.reachable() && isHere(controller.address()))
                .collect(Collectors.toMap(
                        controller -> controller.address().toString(), ClusterStatus.ControllerInfo::pid));
    }

    private ClusterStatus status() {
        try (Admin admin = Admin.connect(ClusterConfig.load(dir))) {
            return admin.status(ANSWER_LIMIT);
        }
    }

    private static boolean isHere(Address address) {
        try {
            InetAddress host = InetAddress.getByName(address.host());
            return host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public long diskBytes() {
        return Folders.size(dir.resolve("data"));
    }

    @Override
    public void kill(String node) throws InterruptedException {
        own.orElseThrow().kill(node);
    }

    @Override
    public void restore(String node) throws InterruptedException {
        own.orElseThrow().start(node);
        own.orElseThrow().awaitReady(READY_LIMIT);
    }
}
