package dev.weft.controller.ratis;

import dev.weft.config.Credentials;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where Ratis's defaults do not suit a small, mostly idle log. */
final class RatisSettings {
    /** An era's first entry is the whole state: about 4 MB at the largest cluster allowed. */
    static final SizeInBytes LARGEST_ENTRY = SizeInBytes.valueOf("8MB");

    private static final int ENTRIES_PER_SNAPSHOT = 512;

    static {
        // gRPC's shared event loops default to two for each core. Groups of Ratis's own would take 2 s to close.
        System.setProperty("org.apache.ratis.thirdparty.io.netty.eventLoopThreads", "1");
    }

    private RatisSettings() {}

    static RaftProperties properties(String host, Path folder) {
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
        GrpcConfigKeys.Server.setPort(properties, 0);

        Rpc.setTimeoutMin(properties, millis(300));
        Rpc.setTimeoutMax(properties, millis(500));
        RaftServerConfigKeys.setStagingTimeout(properties, millis(3_000));
        // By default a leader that lost its majority stands again only after 10 s, and a 60 s pause closes the server.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, millis(500));
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(36_500, TimeUnit.DAYS));
        // By default a follower that was away is retried only every 5 s.
        Log.Appender.setRetryPolicy(properties, "10ms,10, 250ms,1000000000");

        // With this on, a follower that is still writing one request acknowledges a longer one from the same index,
        // without appending the rest.
        Log.setAppendEntriesComposeEnabled(properties, false);
        // These entries record the commit index for a restart, at one more flush each; no seat is ever restarted.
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
        Snapshot.setAutoTriggerThreshold(properties, ENTRIES_PER_SNAPSHOT);
        Snapshot.setRetentionFileNum(properties, 2);
        Snapshot.setTriggerWhenStopEnabled(properties, false);
        return properties;
    }

    /**
     * Mutual TLS on loopback too, since Ratis has no other way to make a peer prove that it belongs. Requests are turned
     * away until the group has started, because Ratis would begin to install a snapshot before it has a log.
     */
    static Parameters parameters(Credentials credentials, BooleanSupplier started) {
        Parameters parameters = new Parameters();
        GrpcTlsConfig tls =
                new GrpcTlsConfig(credentials.privateKey(), credentials.certificate(), credentials.authority(), true);
        GrpcConfigKeys.TLS.setConf(parameters, tls);
        GrpcConfigKeys.Server.setServicesCustomizer(
                parameters,
                (builder, _) -> builder.protocolNegotiator(
                                new BoundedHandshakes(GrpcUtil.buildSslContextForServer(tls)))
                        .intercept(new RefuseUntilStarted(started)));
        return parameters;
    }

    private record RefuseUntilStarted(BooleanSupplier started) implements ServerInterceptor {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            if (started.getAsBoolean()) {
                return next.startCall(call, headers);
            }
            call.close(Status.UNAVAILABLE.withDescription("this seat has not started"), new Metadata());
            return new ServerCall.Listener<>() {};
        }
    }

    private static TimeDuration millis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
