package dev.weft.cli.process;

import dev.weft.cli.common.AppOption;
import dev.weft.cli.common.Console;
import dev.weft.cli.common.DirOption;
import dev.weft.cli.common.Hosts;
import dev.weft.cli.common.Names;
import dev.weft.cli.common.Serving;
import dev.weft.config.ClusterConfig;
import dev.weft.console.MachineMonitor;
import dev.weft.local.Installation;
import dev.weft.local.Role;
import dev.weft.local.Server;
import dev.weft.local.StartCache;
import dev.weft.local.UserError;
import dev.weft.local.machine.Supervisor;
import dev.weft.loop.JvmExit;
import dev.weft.model.Address;
import dev.weft.placement.Location;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "machine",
        description = "Runs this machine's nodes, and its controller if it has one. Restarts any that die.")
public final class MachineCommand implements Callable<Integer> {
    static final int FIRST_NODE_PORT = 7401;

    private static final Duration LOOK_UP_EVERY = Duration.ofSeconds(1);

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    AppOption app = new AppOption();

    @Option(names = "--nodes", required = true, paramLabel = "N", description = "How many nodes to run here.")
    int nodes;

    @Option(
            names = "--host",
            paramLabel = "HOST",
            description = "Where the other machines reach this one. Default: its address on the route to the"
                    + " controllers.")
    @Nullable
    String host;

    @Option(
            names = "--name",
            paramLabel = "NAME",
            converter = Names.class,
            description = "The machine's name, the same at each start. Its nodes are NAME-1, NAME-2 and so on."
                    + " Default: its host.")
    @Nullable
    String name;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "The first node's port; the others count up from it. Default: ${DEFAULT-VALUE}.")
    int port = FIRST_NODE_PORT;

    @Option(
            names = "--data",
            paramLabel = "FOLDER",
            description = "Holds a folder for each process. Default: DIR/data.")
    @Nullable
    Path data;

    @Option(
            names = "--machine",
            paramLabel = "NAME",
            converter = Names.class,
            description =
                    "In a container, the computer that it runs on. An object's copies go to different ones. Default: --name.")
    @Nullable
    String computer;

    @Option(
            names = "--drain-on-stop",
            paramLabel = "SECONDS",
            description =
                    "On SIGTERM, first drains the nodes for up to this long. The next start takes them back. Default: no drain.")
    int drainSeconds;

    @Option(
            names = "--monitor-port",
            paramLabel = "PORT",
            description = "Serves /healthz, /readyz, /readyz/NODE and these nodes' /metrics there. Default: none.")
    int monitorPort;

    @Mixin
    LogPortOption logPort = new LogPortOption();

    @Mixin
    ZoneOption zone = new ZoneOption();

    /** By index. One is added once its name resolves. */
    private final Set<Integer> ownControllers = ConcurrentHashMap.newKeySet();

    @Override
    public Integer call() throws InterruptedException {
        if (nodes < 0 || port < 1 || (long) port + nodes > 65_536) {
            throw new UserError("--nodes " + nodes + " from --port " + port + " is not a range of ports");
        }
        logPort.check();
        if (logPort.port >= port && logPort.port < port + nodes) {
            throw new UserError("port " + logPort.port + " is a node's; give another with --log-port");
        }
        if (drainSeconds < 0) {
            throw new UserError("--drain-on-stop takes a number of seconds, not " + drainSeconds);
        }
        if (monitorPort < 0 || monitorPort > 65_535) {
            throw new UserError("--monitor-port must be 1 to 65535, not " + monitorPort);
        }
        if (monitorPort != 0 && (monitorPort == logPort.port || (monitorPort >= port && monitorPort < port + nodes))) {
            throw new UserError("port " + monitorPort + " is a node's or the log's; give another with --monitor-port");
        }
        // Refuses a missing or broken jar once, and not at each restart of each node.
        app.load();
        ClusterConfig config = dir.config();
        String here = host != null ? host : Hosts.facing(config);
        List<Address> unplaced = new ArrayList<>(config.controllers());
        Map<String, ProcessBuilder> commands = controllerCommands(config, here, unplaced);
        Map<String, ProcessBuilder> ofNodes = nodeCommands(config, here);
        List<String> nodeNames = List.copyOf(ofNodes.keySet());
        commands.putAll(ofNodes);
        if (commands.isEmpty() && unplaced.isEmpty()) {
            throw new UserError(
                    "no controller has this machine's address and --nodes is 0, so there is nothing to run");
        }
        StartCache.makeIfMissing(Console::say);
        if (monitorPort != 0) {
            var _ = Serving.start(
                    "the monitor",
                    () -> new MachineMonitor(
                            config,
                            ClusterConfig.loadHttpTokens(dir.path),
                            new Address(here, monitorPort),
                            nodeNames,
                            ownControllers::contains));
        }
        StartSignal signal = new StartSignal(commands.keySet());
        Supervisor supervisor = new Supervisor(line -> {
            System.out.println(line);
            signal.printed(line);
        });
        JvmExit.add(() -> {
            if (drainSeconds > 0 && nodes > 0) {
                StopDrain.run(dir.path, nodeNames, Duration.ofSeconds(drainSeconds));
            }
            supervisor.close();
            // An orderly stop is a success, whichever signal asked for it.
            Runtime.getRuntime().halt(0);
        });
        commands.forEach(supervisor::add);
        unplaced.forEach(address -> Console.say("cannot find the host of the controller " + address
                + " now; it will be started here if it turns out to be this machine"));
        while (!unplaced.isEmpty()) {
            Thread.sleep(LOOK_UP_EVERY);
            controllerCommands(config, here, unplaced).forEach(supervisor::add);
        }
        Serving.untilStopped();
        return 0;
    }

    /** Nodes that have less than a core each would lose it to the optimising compiler for minutes after each start. */
    private List<String> nodeOptions() {
        List<String> options = new ArrayList<>(List.of(Server.heapOption(nodes)));
        int cores = Runtime.getRuntime().availableProcessors();
        if (nodes > cores) {
            options.addAll(nodes > 4 * cores ? List.of("-XX:TieredStopAtLevel=1") : Server.crowded(cores));
        }
        return options;
    }

    /**
     * The commands of those unplaced controllers that are this machine's. A controller stays unplaced while its name does
     * not resolve: a container's name comes and goes with it, and this machine's own may come late.
     */
    private Map<String, ProcessBuilder> controllerCommands(ClusterConfig config, String here, List<Address> unplaced) {
        Map<String, ProcessBuilder> commands = new LinkedHashMap<>();
        for (Address address : List.copyOf(unplaced)) {
            Optional<InetAddress> found = Hosts.find(address.host());
            Optional<InetAddress> own = Hosts.find(here);
            if (found.isEmpty() || own.isEmpty()) {
                continue;
            }
            unplaced.remove(address);
            if (found.equals(own)) {
                Hosts.requireUsable(address, config);
                ownControllers.add(config.controllers().indexOf(address));
                String controller = Names.ofController(config.controllers().indexOf(address));
                List<String> args =
                        new ArrayList<>(Server.controllerArgs(dir.path, location(here), address, dataDir(controller)));
                args.add("--log-port=" + logPort.port);
                commands.put(controller, Installation.current().command(Role.CONTROLLER, List.of(), args));
            }
        }
        return commands;
    }

    private String machine(String here) {
        return name != null ? name : Hosts.defaultMachine(here);
    }

    private Location location(String here) {
        return zone.locate(computer != null ? computer : machine(here));
    }

    private Path dataDir(String process) {
        return Objects.requireNonNullElse(data, dir.path.resolve("data")).resolve(process);
    }

    private Map<String, ProcessBuilder> nodeCommands(ClusterConfig config, String here) {
        String machine = machine(here);
        Map<String, ProcessBuilder> commands = new LinkedHashMap<>();
        for (int index = 0; index < nodes; index++) {
            Address address = new Address(here, port + index);
            Hosts.requireUsable(address, config);
            if (config.controllers().contains(address)) {
                throw new UserError(address + " is a controller's; give the nodes other ports with --port");
            }
            String node = machine + "-" + (index + 1);
            List<String> args = Server.nodeArgs(dir.path, node, location(here), address, dataDir(node), app.jars);
            commands.put(node, Installation.current().command(Role.NODE, nodeOptions(), args));
        }
        return commands;
    }
}
