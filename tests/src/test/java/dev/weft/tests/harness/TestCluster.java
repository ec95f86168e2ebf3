package dev.weft.tests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.ClusterSpec;
import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.local.Signals;
import dev.weft.local.os.Folders;
import dev.weft.membership.client.Admin;
import dev.weft.membership.protocol.ClusterStatus.MemberInfo;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** A local cluster that runs the test classes. Its logs stay in {@code target/clusters}; its data goes when it closes. */
public final class TestCluster implements AutoCloseable {
    /** The application: every class of this module. */
    public static final Path APP = locationOf(TestCluster.class);

    private final ClusterSpec spec;
    private LocalCluster local;
    private final Map<String, Command> clients = new ConcurrentHashMap<>();
    private final AtomicInteger clientNumbers = new AtomicInteger();

    private TestCluster(Path dir, ClusterSpec spec) throws InterruptedException {
        this.spec = spec;
        this.local = LocalCluster.up(dir, spec, Lifetime.OWNED, _ -> {});
    }

    public static TestCluster start(String name, int nodes) throws InterruptedException {
        return start(name, ClusterSpec.of(nodes, List.of(APP)));
    }

    public static TestCluster start(String name, ClusterSpec spec) throws InterruptedException {
        Path dir = APP.resolveSibling("clusters").resolve(name);
        Folders.delete(dir);
        return new TestCluster(dir, spec);
    }

    /** Kills, pauses, resumes and starts nodes and controllers. */
    public LocalCluster local() {
        return local;
    }

    public Path dir() {
        return local.dir();
    }

    /** Starts a main class as a client. It may use {@link Faults}. */
    public Command run(Class<?> main, String... args) {
        return run("client-" + clientNumbers.incrementAndGet(), main.getName(), args);
    }

    /** Starts a main class with no cluster. */
    public static Command runSingle(Class<?> main, String... args) {
        return runSingle(List.of(APP), main, args);
    }

    public static Command runSingle(List<Path> app, Class<?> main, String... args) {
        List<Object> words = new ArrayList<>(List.of("run", "--single"));
        app.forEach(jar -> words.addAll(List.of("--app", jar)));
        words.add(main.getName());
        words.addAll(List.of(args));
        return Command.weft(words.toArray());
    }

    /** Takes the cluster down, and brings it up on its data with this application. */
    public void restart(List<Path> app) throws InterruptedException {
        closeClients();
        local.down();
        local = LocalCluster.up(
                dir(), ClusterSpec.of(spec.nodes(), app).withJvmOptions(spec.jvmOptions()), Lifetime.OWNED, _ -> {});
    }

    /** Ends the clients, brings back every node and controller, and waits until objects stay where a test finds them. */
    public void mend() throws InterruptedException {
        closeClients();
        for (LocalProcess process : local.processes()) {
            if (process.alive()) {
                local.resume(process.name());
            } else {
                local.start(process.name());
            }
        }
        local.awaitReady(Command.PATIENCE);
        awaitBalance(spec.nodes());
    }

    /** Waits until the cluster is ready, and that many nodes have equal shares. */
    public void awaitBalance(int nodes) throws InterruptedException {
        try (Admin admin = Admin.connect(local.config())) {
            for (long start = System.nanoTime(); ; Thread.sleep(100)) {
                List<MemberInfo> open = admin.awaitReady(Command.PATIENCE).members().stream()
                        .filter(member -> member.profile().isNode() && !member.draining())
                        .toList();
                if (open.size() == nodes && isEven(open, MemberInfo::copies) && isEven(open, MemberInfo::primaries)) {
                    return;
                }
                assertThat(Promises.since(start)).as("balance of %s", open).isLessThan(Command.PATIENCE);
            }
        }
    }

    private static boolean isEven(List<MemberInfo> nodes, ToIntFunction<MemberInfo> load) {
        IntSummaryStatistics loads = nodes.stream().mapToInt(load).summaryStatistics();
        return loads.getMax() - loads.getMin() <= 1;
    }

    @Override
    public void close() {
        closeClients();
        local.close();
        Folders.delete(dir().resolve("data"));
    }

    private Command run(String name, String main, String... args) {
        Command client = new Command(local.client(name, main, args), this::serve);
        clients.put(name, client);
        return client;
    }

    private void closeClients() {
        clients.values().forEach(Command::close);
        clients.clear();
    }

    /** The other end of {@link Faults}. */
    private void serve(Command client, String line) {
        if (line.startsWith(Faults.REQUEST)) {
            try {
                client.send(Faults.DONE
                        + perform(line.substring(Faults.REQUEST.length()).split(" ", -1)));
            } catch (InterruptedException | RuntimeException | AssertionError e) {
                client.send(e.toString().replace('\n', '\t'));
            }
        }
    }

    private Object perform(String[] words) throws InterruptedException {
        String name = words[1];
        switch (words[0]) {
            case "signal" -> {
                Command client = clients.get(name);
                Signals.send(
                        words[2],
                        client != null
                                ? client.process().pid()
                                : local.process(name).pid());
            }
            case "kill" -> local.kill(name);
            case "start" -> local.start(name);
            case "ready" -> local.awaitReady(Command.PATIENCE);
            case "balance" -> awaitBalance(spec.nodes());
            case "spawn" -> run(name, Invoke.class.getName(), words[2], words[3]);
            case "succeed" -> clients.get(name).awaitSuccess();
            case "weft" -> {
                Object[] arguments = Stream.concat(Stream.of(words).skip(1), Stream.of("--dir", dir()))
                        .toArray();
                return Command.weft(arguments).awaitSuccess().replace('\n', ' ');
            }
            case "evictions" -> {
                try (Admin admin = Admin.connect(local.config())) {
                    return admin.status(Command.PATIENCE).evictions().stream()
                            .filter(departure -> departure.title().startsWith("node "))
                            .toList();
                }
            }
            case "stuck" -> {
                try (Admin admin = Admin.connect(local.config())) {
                    return !admin.status(Command.PATIENCE).stuck().isEmpty();
                }
            }
            default -> throw new IllegalArgumentException(words[0]);
        }
        return "";
    }

    public static Path locationOf(Class<?> type) {
        try {
            return Path.of(
                    type.getProtectionDomain().getCodeSource().getLocation().toURI());
        } catch (URISyntaxException e) {
            throw new IllegalStateException(e);
        }
    }
}
