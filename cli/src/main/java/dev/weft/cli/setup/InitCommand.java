package dev.weft.cli.setup;

import dev.weft.cli.common.DirOption;
import dev.weft.config.ClusterConfig;
import dev.weft.local.UserError;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Makes a cluster's identity and keys, to be copied to each of its machines.")
public final class InitCommand implements Runnable {
    @Mixin
    DirOption dir = new DirOption();

    @Option(
            names = "--controllers",
            required = true,
            split = ",",
            paramLabel = "HOST[:PORT]",
            description = "Where the 3 or 5 controllers will listen. The port defaults to "
                    + ControllerAddresses.DEFAULT_PORT + ".")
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
        UserError.ifRefused(() -> ClusterConfig.create(ControllerAddresses.parse(controllers), nodes, shards))
                .save(dir.path);
        System.out.println("Made the cluster in " + dir.path + ". Its keys let their holder in, so keep them private.");
        System.out.println("Copy the folder to each machine with `scp -rp`, and run `weft machine` there.");
    }
}
