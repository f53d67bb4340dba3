package io.edgetopk.coordinator.replication;

import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import javax.net.ssl.KeyManager;
import javax.net.ssl.TrustManager;

/**
 * The configuration of one replica.
 *
 * @param peers the Raft address (HOST:PORT) of every replica by id, this one included. Once the log holds a
 *     membership, that decides who is a member, and these addresses override the stored ones.
 * @param electionTimeoutMs the silence after which the first follower starts an election
 * @param snapshotThresholdBytes the log may grow by this much between snapshots, and by as much again for each 16 MiB of the last one
 * @param trustManager accepts the certificates of coordinators only
 */
public record ReplicaSettings(
        String id,
        Path dataDirectory,
        InetSocketAddress listenAddress,
        Map<String, String> peers,
        int electionTimeoutMs,
        long snapshotThresholdBytes,
        KeyManager keyManager,
        TrustManager trustManager) {
    public static final int DEFAULT_ELECTION_TIMEOUT_MS = CoordinatorProtocol.DEFAULT_ELECTION_TIMEOUT_MS;
    public static final long DEFAULT_SNAPSHOT_THRESHOLD_BYTES = 16L << 20;
    private static final int MIN_ELECTION_TIMEOUT_MS = 100;
    private static final int MAX_ELECTION_TIMEOUT_MS = 5_000;

    public ReplicaSettings {
        if (!peers.containsKey(id)) {
            throw new IllegalArgumentException("peers=" + peers.keySet() + " must contain id=" + id);
        }
        if (electionTimeoutMs < MIN_ELECTION_TIMEOUT_MS || electionTimeoutMs > MAX_ELECTION_TIMEOUT_MS) {
            throw new IllegalArgumentException("electionTimeoutMs=" + electionTimeoutMs + " must be in "
                    + MIN_ELECTION_TIMEOUT_MS + ".." + MAX_ELECTION_TIMEOUT_MS);
        }
        peers = new TreeMap<>(peers);
    }

    /**
     * Returns the silence after which a follower grants a pre-vote, which is two heartbeat intervals. When one follower
     * has heard nothing for the election timeout, the other has then heard nothing for this long.
     */
    int getMinElectionTimeoutMs() {
        return electionTimeoutMs * 2 / 3;
    }

    /** Returns the upper end of the randomized election timeout. */
    int getMaxElectionTimeoutMs() {
        return electionTimeoutMs * 5 / 3;
    }

    /** Returns how long a read or a call to a peer may wait for the group. */
    int getRequestTimeoutMs() {
        return 2 * getMaxElectionTimeoutMs();
    }
}
