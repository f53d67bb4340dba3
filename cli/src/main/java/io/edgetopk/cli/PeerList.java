package io.edgetopk.cli;

import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Parses a list of replicas, each given as {@code ID=HOST:PORT}. */
final class PeerList {
    private PeerList() {}

    static Map<String, InetSocketAddress> parse(List<String> entries) {
        var peers = new TreeMap<String, InetSocketAddress>();
        for (String entry : entries) {
            String[] parts = entry.split("=", 2);
            if (parts.length < 2) {
                throw new IllegalArgumentException("replica='" + entry + "' must be ID=HOST:PORT");
            }
            String id = new NodeIdentity(NodeRole.COORDINATOR, parts[0].strip()).id();
            // Nothing dials the only replica.
            InetSocketAddress address =
                    entries.size() == 1 ? Addresses.parse(parts[1]) : Addresses.parseRaftAddress(parts[1]);
            if (peers.containsValue(address) || peers.put(id, address) != null) {
                throw new IllegalArgumentException("replica='" + entry + "' repeats an id or an address");
            }
        }
        return peers;
    }
}
