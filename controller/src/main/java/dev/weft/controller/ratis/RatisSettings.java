package dev.weft.controller.ratis;

import dev.weft.config.Credentials;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where Ratis's defaults do not suit a small, mostly idle log. */
final class RatisSettings {
    /** An era's first entry is the whole state: about 4 MB at the largest cluster allowed. */
    static final SizeInBytes LARGEST_ENTRY = SizeInBytes.valueOf("8MB");

    private static final int MOST_ENTRIES_PER_SNAPSHOT = 512;
    private static final int LEAST_ENTRIES_PER_SNAPSHOT = 32;

    /** A controller that starts applies every entry since the last snapshot, and each may look at every shard. This many looks take a few seconds. */
    private static final int LOOKS_PER_SNAPSHOT = 1 << 20;

    private static final TimeDuration NEVER = TimeDuration.valueOf(36_500, TimeUnit.DAYS);

    static {
        // gRPC's shared event loops default to two for each core. Groups of Ratis's own would take 2 s to close.
        System.setProperty("org.apache.ratis.thirdparty.io.netty.eventLoopThreads", "1");
        // Ratis would end the JVM when it cannot have its port. With this it throws, and only the Raft instance fails.
        ExitUtils.disableSystemExit();
    }

    private RatisSettings() {}

    static RaftProperties properties(String host, int port, Path folder, int shards) {
        // Ratis would keep the path as text, and split it at each comma.
        RaftProperties properties = new RaftProperties() {
            @Override
            public List<File> getFiles(String name, List<File> defaultValue) {
                return name.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
                        ? List.of(folder.toAbsolutePath().toFile())
                        : super.getFiles(name, defaultValue);
            }
        };
        GrpcConfigKeys.Server.setHost(properties, host);
        GrpcConfigKeys.Server.setPort(properties, port);

        Rpc.setTimeoutMin(properties, millis(300));
        Rpc.setTimeoutMax(properties, millis(500));
        RaftServerConfigKeys.setStagingTimeout(properties, millis(3_000));
        // By default a leader steps down after its JVM has paused for 10 s, and a 60 s pause closes the server.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, NEVER);
        RaftServerConfigKeys.setCloseThreshold(properties, NEVER);
        // By default a follower that was away is retried only every 5 s.
        Log.Appender.setRetryPolicy(properties, "10ms,10, 250ms,1000000000");

        // With this on, a follower that is still writing one request acknowledges a longer one from the same index,
        // without appending the rest.
        Log.setAppendEntriesComposeEnabled(properties, false);
        // These entries record the commit index for a restart, at one more flush each; no Raft instance is ever
        // restarted.
        Log.setLogMetadataEnabled(properties, false);

        Log.Appender.setBufferByteLimit(properties, LARGEST_ENTRY);
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(LARGEST_ENTRY.getSize() + 8));
        Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("1MB"));
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("1MB"));
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf("256KB"));
        Log.setSegmentCacheNumMax(properties, 2);
        // A follower that is away must not keep the log from being cut; it gets a snapshot instead.
        Log.setPurgeUptoSnapshotIndex(properties, true);
        Log.setPurgeGap(properties, 1);
        Snapshot.setAutoTriggerEnabled(properties, true);
        Snapshot.setAutoTriggerThreshold(
                properties,
                Math.clamp(LOOKS_PER_SNAPSHOT / shards, LEAST_ENTRIES_PER_SNAPSHOT, MOST_ENTRIES_PER_SNAPSHOT));
        Snapshot.setRetentionFileNum(properties, 2);
        Snapshot.setTriggerWhenStopEnabled(properties, false);
        return properties;
    }

    /**
     * Lets a leader that has lost its majority stand again soon. Ratis has one setting for that wait and for the pause
     * that deposes a leader. The server reads the pause when it is built, and a group reads the wait when it is added, so
     * call this in between.
     */
    static void shortenWaitAfterSteppingDown(RaftProperties properties) {
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, millis(500));
    }

    /** Mutual TLS on loopback too, since Ratis has no other way to make a peer prove that it belongs. */
    static Parameters parameters(Credentials credentials, RequestFilter filter) {
        Parameters parameters = new Parameters();
        GrpcTlsConfig tls =
                new GrpcTlsConfig(credentials.privateKey(), credentials.certificate(), credentials.authorities(), true);
        GrpcConfigKeys.TLS.setConf(parameters, tls);
        GrpcConfigKeys.Server.setServicesCustomizer(
                parameters,
                (builder, _) -> builder.protocolNegotiator(
                                new BoundedHandshakes(GrpcUtil.buildSslContextForServer(tls)))
                        .intercept(filter));
        return parameters;
    }

    private static TimeDuration millis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
