package dev.weft.local;

import dev.weft.config.ClusterConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/**
 * The cluster to start.
 *
 * @param app the application's jars
 * @param machines how many pretend machines the processes are dealt out to; 0 gives each process its own
 * @param zones how many zones the machines are dealt out to, or 0 for none
 * @param jvmOptions added for every process, clients too
 * @param launchHook may change each node's and controller's command just before it starts
 * @param hosts gives each process, by name, its IP address: loopback, unless the hook moves it to a network of its own
 */
public record ClusterSpec(
        int nodes,
        List<Path> app,
        int machines,
        int zones,
        List<String> jvmOptions,
        BiConsumer<LocalProcess, ProcessBuilder> launchHook,
        UnaryOperator<String> hosts) {

    public ClusterSpec {
        if (nodes < 1 || nodes > ClusterConfig.MAX_NODES) {
            throw new UserError("--nodes takes 1 to " + ClusterConfig.MAX_NODES + ", not " + nodes);
        }
        if (machines < 0 || machines > nodes) {
            throw new UserError("--machines takes at most the number of nodes, " + nodes + ", not " + machines);
        }
        int allMachines = machines == 0 ? nodes : machines;
        if (zones < 0 || zones > allMachines) {
            throw new UserError(
                    "--zones takes at most the number of the nodes' machines, " + allMachines + ", not " + zones);
        }
        app = List.copyOf(app);
        jvmOptions = List.copyOf(jvmOptions);
    }

    public static ClusterSpec of(int nodes, List<Path> app) {
        return new ClusterSpec(nodes, app, 0, 0, List.of(), (process, command) -> {}, _ -> Ports.HOST);
    }

    public ClusterSpec withMachines(int count) {
        return new ClusterSpec(nodes, app, count, zones, jvmOptions, launchHook, hosts);
    }

    public ClusterSpec withZones(int count) {
        return new ClusterSpec(nodes, app, machines, count, jvmOptions, launchHook, hosts);
    }

    public ClusterSpec withJvmOptions(List<String> options) {
        return new ClusterSpec(nodes, app, machines, zones, options, launchHook, hosts);
    }

    public ClusterSpec withLaunchHook(BiConsumer<LocalProcess, ProcessBuilder> hook) {
        return new ClusterSpec(nodes, app, machines, zones, jvmOptions, hook, hosts);
    }

    public ClusterSpec withHosts(UnaryOperator<String> hostOfProcess) {
        return new ClusterSpec(nodes, app, machines, zones, jvmOptions, launchHook, hostOfProcess);
    }
}
