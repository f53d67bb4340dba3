package io.edgetopk.coordinator.replication;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.OpenSsl;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslProvider;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Every Ratis setting that differs from its default. */
final class RatisConfiguration {
    /** Seven chunks are in flight, and Ratis cancels a transfer if one has no reply for 24 s. That needs 310 kbit/s. */
    static final int SNAPSHOT_CHUNK_BYTES = 128 << 10;

    /** Ratis refuses an entry that is larger than its append buffer. */
    private static final int MAX_ENTRY_MIB = 8;

    /** The largest batch takes 10 s at 1 Mbit/s. */
    private static final long APPEND_TIMEOUT_MS = 30_000;

    private RatisConfiguration() {}

    static RaftProperties createProperties(ReplicaSettings settings, Path raftDirectory) {
        var properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(properties, List.of(raftDirectory.toFile()));
        GrpcConfigKeys.Server.setHost(properties, settings.listenAddress().getHostString());
        GrpcConfigKeys.Server.setPort(properties, settings.listenAddress().getPort());
        configureTimeouts(properties, settings);
        configureLog(properties);
        return properties;
    }

    static Parameters createParameters(ReplicaSettings settings, GrpcServices.Customizer customizer) {
        var parameters = new Parameters();
        GrpcTlsConfig tls = GrpcTlsConfig.newBuilder()
                .setKeyManager(settings.keyManager())
                .setTrustManager(settings.trustManager())
                .setMutualTls(true)
                // The native library does not load from a temporary directory that is mounted noexec.
                .setSslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                .build();
        GrpcConfigKeys.TLS.setConf(parameters, tls);
        GrpcConfigKeys.Server.setServicesCustomizer(parameters, customizer);
        return parameters;
    }

    /**
     * At an append's timeout, 3 s by default, the leader sends its entries again, behind the first copy. Call it once the
     * server is built, whose votes keep the default of the same setting.
     */
    static void extendAppendTimeout(RaftProperties properties) {
        Rpc.setRequestTimeout(properties, toDuration(APPEND_TIMEOUT_MS));
    }

    private static void configureTimeouts(RaftProperties properties, ReplicaSettings settings) {
        TimeDuration maxElectionTimeout = toDuration(settings.getMaxElectionTimeoutMs());
        Rpc.setTimeoutMin(properties, toDuration(settings.getMinElectionTimeoutMs()));
        Rpc.setTimeoutMax(properties, maxElectionTimeout);
        // By default a leader that lost its majority starts no election for 10 s.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, maxElectionTimeout);
        // By default a pause of 60 s closes the server.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, TimeUnit.DAYS));
        RaftServerConfigKeys.setStagingTimeout(properties, toDuration(RaftNode.STAGING_TIMEOUT_MS));
        // No request is ever retried under the same call id.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toDuration(5_000));
        // By default the leader backs off to 5 s, and a restarted follower waits that long.
        Log.Appender.setRetryPolicy(properties, "10ms,10,100ms," + Integer.MAX_VALUE / 2);
    }

    private static void configureLog(RaftProperties properties) {
        // By default a follower appends on another thread, outside the lock of AppendGuard.
        Log.setAppendEntriesComposeEnabled(properties, false);
        Log.Appender.setBufferByteLimit(properties, toSize(MAX_ENTRY_MIB));
        Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf(SNAPSHOT_CHUNK_BYTES));
        Log.setWriteBufferSize(properties, toSize(MAX_ENTRY_MIB + 1));
        Log.setSegmentSizeMax(properties, toSize(MAX_ENTRY_MIB));
        Log.setSegmentCacheSizeMax(properties, toSize(4 * MAX_ENTRY_MIB));
        // RatisStateMachine decides when to take a snapshot, and LogRetention what to purge.
        RaftServerConfigKeys.Snapshot.setCreationGap(properties, 1);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 1);
        Log.setPurgePreservationLogNum(properties, Long.MAX_VALUE / 2);
    }

    private static TimeDuration toDuration(long durationMs) {
        return TimeDuration.valueOf(durationMs, TimeUnit.MILLISECONDS);
    }

    private static SizeInBytes toSize(int sizeMib) {
        return SizeInBytes.valueOf((long) sizeMib << 20);
    }
}
