package dev.weft.controller;

import dev.weft.config.ClusterConfig;
import dev.weft.config.PrivateFiles;
import dev.weft.controller.lease.ControllerCore;
import dev.weft.controller.ratis.RatisConsensus;
import dev.weft.loop.CarrierLoop;
import dev.weft.membership.LeasePath;
import dev.weft.membership.process.LinuxProcesses;
import dev.weft.net.NettyNetwork;
import dev.weft.placement.Location;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;

/** A running controller: {@link ControllerCore} on real sockets, the real process table and Ratis. */
public final class Controller implements AutoCloseable {
    private static final int EXIT_BUG = 70;

    private final CarrierLoop loop;
    private final CarrierLoop leaseLoop;
    private final RatisConsensus consensus;
    private final CompletableFuture<String> refusal;

    private Controller(
            CarrierLoop loop, CarrierLoop leaseLoop, RatisConsensus consensus, CompletableFuture<String> refusal) {
        this.loop = loop;
        this.leaseLoop = leaseLoop;
        this.consensus = consensus;
        this.refusal = refusal;
    }

    /**
     * Returns once it listens; it catches up in the background.
     *
     * @param index its place in {@link ClusterConfig#controllers}
     * @param logPort a second port on the same host, for the replicated log, or 0 for any free one
     */
    public static Controller start(ClusterConfig config, int index, int logPort, Location location, Path dataDir) {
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
        CarrierLoop leaseLoop =
                CarrierLoop.startBeside(bug -> Runtime.getRuntime().halt(EXIT_BUG));
        NettyNetwork network = new NettyNetwork(leaseLoop, config);
        try {
            // Holding the port shows that no earlier process on this host still uses the folder.
            network.listen(config.controllers().get(index));
            requireFree(config.controllers().get(index).host(), logPort);
        } catch (RuntimeException e) {
            loop.close();
            leaseLoop.close();
            throw e;
        }
        RatisConsensus consensus = new RatisConsensus(loop, config, index, logPort, dataDir);
        var settings = new ControllerCore.Settings(
                config.controllers(),
                index,
                location,
                LinuxProcesses.self(),
                config.shards(),
                config.nodes(),
                System::currentTimeMillis);
        var core = new ControllerCore(
                loop,
                new NettyNetwork(loop, config),
                new LeasePath(leaseLoop, network),
                consensus,
                new LinuxProcesses(),
                new SecureRandom(),
                settings);
        loop.execute(core::start);
        loop.execute(new LoadLog(loop, leaseLoop, core)::start);
        return new Controller(loop, leaseLoop, consensus, core.refusal());
    }

    /** Returns only if this controller does not fit the cluster, with the cause and the fix. */
    public String awaitRefusal() {
        return refusal.join();
    }

    /** The log takes its port in the background, and keeps trying. A wrong port should stop the start instead. */
    private static void requireFree(String host, int logPort) {
        if (logPort != 0) {
            try (ServerSocket probe = new ServerSocket()) {
                probe.bind(new InetSocketAddress(host, logPort));
            } catch (IOException e) {
                throw new UncheckedIOException(
                        "cannot listen on port " + logPort + " for the log (" + e.getMessage()
                                + "): give another with --log-port",
                        e);
            }
        }
    }

    /** Stops it. Nothing depends on a clean stop: a kill is as safe. */
    @Override
    public void close() {
        loop.close();
        leaseLoop.close();
        consensus.close();
    }
}
