package dev.weft.cli;

import dev.weft.config.ClusterConfig;
import dev.weft.local.UserError;
import dev.weft.model.Address;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Makes a cluster's identity and keys, to be copied to each of its machines.")
final class InitCommand implements Runnable {
    private static final int CONTROLLER_PORT = 7400;

    @Mixin
    DirOption dir = new DirOption();

    @Option(
            names = "--controllers",
            required = true,
            split = ",",
            paramLabel = "HOST[:PORT]",
            description = "Where the 3 or 5 controllers will listen. The port defaults to " + CONTROLLER_PORT + ".")
    List<String> controllers = new ArrayList<>();

    @Option(
            names = "--nodes",
            required = true,
            paramLabel = "N",
            description = "How many nodes must have joined before the cluster first serves. More can follow.")
    int nodes;

    @Option(
            names = "--shards",
            paramLabel = "S",
            description = "The fixed number of shards: give 8 for each node that the cluster may grow to."
                    + " Default: 8 for each of --nodes.")
    int shards;

    @Override
    public void run() {
        if (controllers.size() != 3 && controllers.size() != 5) {
            throw new UserError("give 3 or 5 controllers, each on its own machine, not " + controllers.size());
        }
        UserError.ifRefused(() -> ClusterConfig.create(addresses(), nodes, shards))
                .save(dir.path);
        System.out.println("Made the cluster in " + dir.path + ". Its keys let their holder in, so keep them private.");
        System.out.println("Copy the folder to each machine with `scp -rp`, and run `weft machine` there.");
    }

    private List<Address> addresses() {
        List<Address> addresses = controllers.stream()
                .map(String::strip)
                .map(text -> Address.parse(text.contains(":") ? text : text + ":" + CONTROLLER_PORT))
                .toList();
        if (addresses.stream().anyMatch(address -> address.port() == 0)) {
            throw new UserError("members must know where the controllers are, so give each a port other than 0");
        }
        return addresses;
    }
}
