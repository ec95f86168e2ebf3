package dev.weft.local;

import com.sun.management.OperatingSystemMXBean;
import dev.weft.model.Address;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command lines of nodes and controllers, and the line by which each says that it has started. */
public final class Server {
    private static final String STARTED = " is listening on ";

    private static final double HEAP_SHARE = 0.6;
    private static final long LEAST_HEAP_BYTES = 256L << 20;

    /** A larger heap would need wider references. */
    private static final long MOST_HEAP_BYTES = 30L << 30;

    /** Three controllers, and a client or two. */
    private static final int OTHER_PROCESSES = 5;

    private Server() {}

    /** What a node or controller prints once it has its port and its data folder. */
    public static String startedLine(String name, Address address) {
        return name + STARTED + address;
    }

    static boolean saysStarted(String output) {
        return output.contains(STARTED);
    }

    /**
     * Gives each of a machine's nodes its share of the memory; by default each JVM would grow into a quarter of it. A
     * percentage, unlike {@code -Xmx}, yields to an {@code -Xmx} of the user's.
     */
    public static String heapOption(int nodes) {
        long memory =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        double heap = Math.clamp(memory * HEAP_SHARE / nodes, LEAST_HEAP_BYTES, MOST_HEAP_BYTES);
        return "-XX:MaxRAMPercentage=" + Math.min(100, 100 * heap / memory);
    }

    /** Options for a member of a local cluster with that many nodes. */
    public static List<String> crowdingOptions(int nodes) {
        double coresEach = (double) Runtime.getRuntime().availableProcessors() / (nodes + OTHER_PROCESSES);
        List<String> options = new ArrayList<>();
        // A loop, a compiler and the collector's two threads would share it.
        if (coresEach < 2) {
            options.add("-Dweft.lowerCollector=true");
        }
        // The loops cannot fill the machine, so cold code gets compiled with what they leave.
        if (coresEach >= 1) {
            options.add("-Dweft.lowerColdOptimiser=true");
        }
        // They would take many minutes over the optimising compiler, and miss their time limits meanwhile.
        if (coresEach < 0.25) {
            options.add("-XX:TieredStopAtLevel=1");
        }
        return options;
    }

    /** The arguments of {@code weft node}. */
    public static List<String> nodeArgs(
            Path dir, String name, String machine, Address listen, Path dataDir, List<Path> app) {
        List<String> args = new ArrayList<>(
                List.of("node", "--name=" + name, "--dir=" + dir, "--machine=" + machine, "--listen=" + listen));
        args.add("--data=" + dataDir);
        args.addAll(Installation.appOptions(app));
        return args;
    }

    /** The arguments of {@code weft console}. */
    static List<String> consoleArgs(Path dir, Address listen, List<Path> app) {
        List<String> args = new ArrayList<>(List.of("console", "--dir=" + dir, "--listen=" + listen));
        args.addAll(Installation.appOptions(app));
        return args;
    }

    /** The arguments of {@code weft controller}. */
    public static List<String> controllerArgs(Path dir, String machine, Address listen, Path dataDir) {
        return List.of("controller", "--dir=" + dir, "--machine=" + machine, "--listen=" + listen, "--data=" + dataDir);
    }
}
