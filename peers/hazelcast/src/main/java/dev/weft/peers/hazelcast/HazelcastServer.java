package dev.weft.peers.hazelcast;

import com.hazelcast.config.Config;
import com.hazelcast.config.InMemoryFormat;
import com.hazelcast.config.JoinConfig;
import com.hazelcast.config.NetworkConfig;
import com.hazelcast.core.Hazelcast;
import dev.weft.local.Ports;

/** A member that holds data. It prints a line once it has joined. */
public final class HazelcastServer {
    static final String MAP = "objects";

    private HazelcastServer() {}

    public static void main(String[] args) {
        Hazelcast.newHazelcastInstance(config(args, 1));
        System.out.println("joined");
    }

    /** The arguments are the cluster's name, its first member's port and this member's. */
    static Config config(String[] args, int ioThreads) {
        Config config = new Config()
                .setClusterName(args[0])
                .setProperty("hazelcast.logging.type", "none")
                .setProperty("hazelcast.phone.home.enabled", "false")
                .setProperty("hazelcast.socket.bind.any", "false")
                .setProperty("hazelcast.local.localAddress", Ports.HOST)
                .setProperty("hazelcast.wait.seconds.before.join", "0")
                .setProperty("hazelcast.health.monitoring.level", "OFF")
                .setProperty("hazelcast.operation.thread.count", "1")
                .setProperty("hazelcast.operation.response.thread.count", "0")
                .setProperty("hazelcast.io.thread.count", Integer.toString(ioThreads));
        config.getMetricsConfig().setEnabled(false);
        NetworkConfig network = config.getNetworkConfig()
                .setPort(Integer.parseInt(args[2]))
                .setPortAutoIncrement(false)
                .setReuseAddress(true);
        network.getInterfaces().setEnabled(true).addInterface(Ports.HOST);
        JoinConfig join = network.getJoin();
        join.getAutoDetectionConfig().setEnabled(false);
        join.getMulticastConfig().setEnabled(false);
        join.getTcpIpConfig().setEnabled(true).addMember(Ports.HOST + ":" + args[1]);
        config.getMapConfig(MAP)
                .setBackupCount(2)
                .setAsyncBackupCount(0)
                .setStatisticsEnabled(false)
                .setInMemoryFormat(InMemoryFormat.BINARY);
        return config;
    }
}
