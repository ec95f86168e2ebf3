package dev.weft.controller;

import dev.weft.config.ClusterConfig;
import java.nio.file.Path;

/** A running controller. Not yet implemented. */
public final class Controller implements AutoCloseable {
    private Controller() {}

    public static Controller start(ClusterConfig config, int index, String machine, Path dataDir) {
        return new Controller();
    }

    @Override
    public void close() {}
}
