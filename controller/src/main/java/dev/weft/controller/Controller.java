package dev.weft.controller;

import dev.weft.config.ClusterConfig;
import dev.weft.config.PrivateFiles;
import dev.weft.controller.lease.ControllerCore;
import dev.weft.controller.ratis.RatisConsensus;
import dev.weft.loop.CarrierLoop;
import dev.weft.membership.process.LinuxProcesses;
import dev.weft.net.NettyNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;

/** A running controller: {@link ControllerCore} on real sockets, the real process table and Ratis. */
public final class Controller implements AutoCloseable {
    private static final int EXIT_BUG = 70;

    private final CarrierLoop loop;
    private final RatisConsensus consensus;

    private Controller(CarrierLoop loop, RatisConsensus consensus) {
        this.loop = loop;
        this.consensus = consensus;
    }

    /**
     * Returns once it listens; it catches up in the background. Besides its configured port, it takes one free port on
     * the same host for the log.
     *
     * @param index its place in {@link ClusterConfig#controllers}
     */
    public static Controller start(ClusterConfig config, int index, String machine, Path dataDir) {
        int count = config.controllers().size();
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException(
                    "this cluster's controllers are numbered 0 to " + (count - 1) + ", not " + index);
        }
        try {
            PrivateFiles.claimFolder(dataDir);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot use the data folder " + dataDir + " (" + e.getMessage() + "): choose a writable place", e);
        }
        CarrierLoop loop = CarrierLoop.start(bug -> Runtime.getRuntime().halt(EXIT_BUG));
        NettyNetwork network = new NettyNetwork(loop, config);
        try {
            // Holding the port shows that this controller's last process is gone, with its grants and its folder.
            network.listen(config.controllers().get(index));
        } catch (RuntimeException e) {
            loop.close();
            throw e;
        }
        RatisConsensus consensus = new RatisConsensus(loop, config, index, dataDir);
        var settings = new ControllerCore.Settings(
                config.controllers(), index, machine, LinuxProcesses.self(), config.shards(), config.nodes());
        loop.execute(
                new ControllerCore(loop, network, consensus, new LinuxProcesses(), new SecureRandom(), settings)
                        ::start);
        return new Controller(loop, consensus);
    }

    /** Stops it. Nothing depends on a clean stop: a kill is as safe. */
    @Override
    public void close() {
        loop.close();
        consensus.close();
    }
}
