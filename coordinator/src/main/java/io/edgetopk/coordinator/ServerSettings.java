package io.edgetopk.coordinator;

import io.edgetopk.coordinator.history.HistoryRetention;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.transport.http.HttpSettings;
import java.net.InetSocketAddress;
import java.nio.file.Path;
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
        HistoryRetention historyRetention,
        CoordinatorSettings ranking) {

    InetSocketAddress getRaftAddress() {
        InetSocketAddress address = peers.get(id);
        if (address == null) {
            throw new IllegalArgumentException("peers=" + peers.keySet() + " must contain id=" + id);
        }
        return address;
    }
}
