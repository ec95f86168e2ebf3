package dev.weft.local;

import com.sun.management.OperatingSystemMXBean;
import dev.weft.model.Address;
import dev.weft.placement.Location;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command lines of nodes and controllers, and the line by which each says that it has started. */
public final class Server {
    private static final String STARTED = " is listening on ";

    private static final double HEAP_SHARE = 0.6;

    /** With less, a node would run out of memory as soon as it served. */
    private static final long LEAST_HEAP_BYTES = 64L << 20;

    /** A larger heap would need wider references. */
    private static final long MOST_HEAP_BYTES = 30L << 30;

    /** Three controllers, and a client or two. */
    private static final int OTHER_PROCESSES = 5;

    private Server() {}

    /** What a node or controller prints once it has its port and its data folder. */
    public static String startedLine(String name, Address address) {
        return name + STARTED + address;
    }

    public static boolean saysStarted(String output) {
        return output.contains(STARTED);
    }

    /**
     * Gives each of a machine's nodes its share of the memory; by default each JVM would grow into a quarter of it. A
     * percentage, unlike {@code -Xmx}, yields to an {@code -Xmx} of the user's. Refuses more nodes than fit.
     */
    public static String heapOption(int nodes) {
        return heapOption(
                nodes,
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
    }

    static String heapOption(int nodes, long memory) {
        double heaps = memory * HEAP_SHARE;
        if (heaps / nodes < LEAST_HEAP_BYTES) {
            throw new UserError(
                    nodes + " nodes do not fit in this machine's " + (memory >> 20) + " MB, since their heaps"
                            + " share 60% of it and each needs " + (LEAST_HEAP_BYTES >> 20) + " MB; run at most "
                            + (long) (heaps / LEAST_HEAP_BYTES) + ", or add memory");
        }
        return "-XX:MaxRAMPercentage=" + 100 * Math.min(heaps / nodes, MOST_HEAP_BYTES) / memory;
    }

    /** Options for a member of a local cluster with that many nodes. */
    public static List<String> crowdingOptions(int nodes) {
        return crowdingOptions(nodes, Runtime.getRuntime().availableProcessors());
    }

    static List<String> crowdingOptions(int nodes, int cores) {
        double coresEach = (double) cores / (nodes + OTHER_PROCESSES);
        List<String> options = new ArrayList<>();
        // With the controllers and clients beside them, the nodes have less than a core each.
        if (nodes >= cores) {
            options.addAll(crowded(cores));
        }
        // A loop, a compiler and the collector's two threads would share it.
        if (coresEach < 2) {
            options.add("-Dweft.lowerCollector=true");
        }
        // They would take many minutes over the optimising compiler, and miss their time limits meanwhile.
        if (coresEach < 0.25) {
            options.add("-XX:TieredStopAtLevel=1");
        }
        return options;
    }

    /** Marks a member as crowded. The count lets it bind a thread to one core, with no change in what its application sees. */
    public static List<String> crowded(int cores) {
        return List.of("-Dweft.crowded=true", "-XX:ActiveProcessorCount=" + cores);
    }

    /** The arguments of {@code weft node}. */
    public static List<String> nodeArgs(
            Path dir, String name, Location location, Address listen, Path dataDir, List<Path> app) {
        List<String> args = new ArrayList<>(List.of("node", "--name=" + name, "--dir=" + dir, "--listen=" + listen));
        args.addAll(options(location));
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
    public static List<String> controllerArgs(Path dir, Location location, Address listen, Path dataDir) {
        List<String> args =
                new ArrayList<>(List.of("controller", "--dir=" + dir, "--listen=" + listen, "--data=" + dataDir));
        args.addAll(options(location));
        return args;
    }

    private static List<String> options(Location location) {
        String machine = "--machine=" + location.machine();
        return location.zone().isEmpty() ? List.of(machine) : List.of(machine, "--zone=" + location.zone());
    }
}
