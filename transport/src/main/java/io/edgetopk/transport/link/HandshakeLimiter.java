package io.edgetopk.transport.link;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Limits the connections that are not authenticated yet. At the limit, the host with the most yields one to a host with
 * fewer, so that idle or flooding clients cannot exclude the others. Thread-safe.
 */
final class HandshakeLimiter {
    private final int maxHandshakeCount;

    /** Each set is in the order of arrival. */
    private final Map<InetAddress, Set<Channel>> channelsByHost = new HashMap<>();

    private int handshakeCount;

    HandshakeLimiter(int maxHandshakeCount) {
        this.maxHandshakeCount = maxHandshakeCount;
    }

    /** Returns false if {@code channel} must be refused. It may close a connection of another host. */
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of the close.
    synchronized boolean tryAddChannel(InetAddress host, Channel channel) {
        if (handshakeCount == maxHandshakeCount) {
            Map.Entry<InetAddress, Set<Channel>> largest = Collections.max(
                    channelsByHost.entrySet(),
                    Comparator.comparingInt(entry -> entry.getValue().size()));
            if (largest.getValue().size()
                    <= channelsByHost.getOrDefault(host, Set.of()).size() + 1) {
                return false;
            }
            Channel oldest = largest.getValue().iterator().next();
            removeChannel(largest.getKey(), oldest);
            oldest.close();
        }
        channelsByHost.computeIfAbsent(host, unused -> new LinkedHashSet<>()).add(channel);
        handshakeCount++;
        return true;
    }

    /** Does nothing if {@code channel} has been removed already. */
    synchronized void removeChannel(InetAddress host, Channel channel) {
        Set<Channel> channels = channelsByHost.get(host);
        if (channels != null && channels.remove(channel)) {
            handshakeCount--;
            if (channels.isEmpty()) {
                channelsByHost.remove(host);
            }
        }
    }
}
