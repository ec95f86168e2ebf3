package dev.weft.local;

import dev.weft.model.Address;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command lines of nodes and controllers, and the line by which each says that it has started. */
public final class Server {
    private static final String STARTED = " is listening on ";

    private Server() {}

    /** What a node or controller prints once it has its port and its data folder. */
    public static String startedLine(String name, Address address) {
        return name + STARTED + address;
    }

    static boolean saysStarted(String output) {
        return output.contains(STARTED);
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

    /** The arguments of {@code weft controller}. */
    public static List<String> controllerArgs(Path dir, String machine, Address listen, Path dataDir) {
        return List.of("controller", "--dir=" + dir, "--machine=" + machine, "--listen=" + listen, "--data=" + dataDir);
    }
}
