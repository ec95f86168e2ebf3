package dev.weft.cli.common;

import dev.weft.config.ClusterConfig;
import dev.weft.local.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a cluster. */
public final class DirOption {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's folder.")
    public Path path = Path.of("");

    public ClusterConfig config() {
        return ClusterConfig.load(path);
    }

    public LocalCluster localCluster() {
        return LocalCluster.open(path, Console::say);
    }
}
