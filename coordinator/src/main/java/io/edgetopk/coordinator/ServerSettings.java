package io.edgetopk.coordinator;

import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.transport.http.HttpSettings;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one coordinator process.
 *
 * @param peers the Raft address of every replica by id, this one included
 * @param raftListenAddress null to listen on this replica's entry of {@code peers}
 * @param usesLongTick see {@link io.edgetopk.protocol.coordinator.TickSettings}
 */
public record ServerSettings(
        String id,
        Path dataDirectory,
        Path tlsDirectory,
        HttpSettings http,
        InetSocketAddress siteListenAddress,
        Map<String, InetSocketAddress> peers,
        @Nullable InetSocketAddress raftListenAddress,
        int electionTimeoutMs,
        boolean usesLongTick,
        Duration historyRetention,
        CoordinatorSettings ranking) {

    public ServerSettings {
        if (historyRetention.toHours() < 1) {
            throw new IllegalArgumentException(
                    "history retention=" + historyRetention.toSeconds() + "s must be at least 1h");
        }
    }

    InetSocketAddress getRaftAddress() {
        InetSocketAddress address = peers.get(id);
        if (address == null) {
            throw new IllegalArgumentException("peers=" + peers.keySet() + " must contain id=" + id);
        }
        return address;
    }
}
