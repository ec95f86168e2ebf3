package dev.weft.cli;

import dev.weft.config.ClusterConfig;
import dev.weft.local.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a cluster. */
final class DirOption {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's folder.")
    Path path = Path.of("");

    ClusterConfig config() {
        return ClusterConfig.load(path);
    }

    LocalCluster localCluster() {
        return LocalCluster.open(path, Console::say);
    }
}
