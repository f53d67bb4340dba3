package io.edgetopk.cli.fault;

import io.edgetopk.cli.fault.ProxyRoute.Direction;
import java.io.Closeable;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;

/** The UDP half of a {@link ProxyRoute}: a NAT that drops datagrams while their direction is blocked. */
final class DatagramProxy implements Closeable {
    private final DatagramSocket listener;
    private final Map<SocketAddress, DatagramSocket> mappings = new ConcurrentHashMap<>();
    private final Direction backward;
    private final ExecutorService executor;

    DatagramProxy(
            InetSocketAddress address,
            InetSocketAddress target,
            Direction forward,
            Direction backward,
            ExecutorService executor)
            throws IOException {
        this.backward = backward;
        this.executor = executor;
        listener = new DatagramSocket(address);
        executor.execute(() -> {
            try {
                while (true) {
                    DatagramPacket packet = receivePacket(listener);
                    forwardPacket(packet, getMapping(packet.getSocketAddress()), target, forward);
                }
            } catch (IOException e) {
                // The listener was closed.
            }
        });
    }

    /** The next datagram of each client then leaves from a new port. */
    void dropMappings() {
        mappings.values().forEach(DatagramSocket::close);
    }

    @Override
    public void close() {
        listener.close();
        dropMappings();
    }

    private DatagramSocket getMapping(SocketAddress client) throws IOException {
        DatagramSocket existing = mappings.get(client);
        if (existing != null && !existing.isClosed()) {
            return existing;
        }
        var mapping = new DatagramSocket(0, listener.getLocalAddress());
        mappings.put(client, mapping);
        executor.execute(() -> {
            try {
                while (true) {
                    forwardPacket(receivePacket(mapping), listener, client, backward);
                }
            } catch (IOException e) {
                // The mapping was dropped.
            }
        });
        return mapping;
    }

    private static DatagramPacket receivePacket(DatagramSocket socket) throws IOException {
        var packet = new DatagramPacket(new byte[2048], 2048);
        socket.receive(packet);
        return packet;
    }

    private void forwardPacket(
            DatagramPacket packet, DatagramSocket socket, SocketAddress target, Direction direction) {
        if (!direction.blocked && !direction.blocksDatagrams) {
            packet.setSocketAddress(target);
            CompletableFuture.delayedExecutor(direction.delay.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(() -> {
                        try {
                            socket.send(packet);
                        } catch (IOException e) {
                            // The datagram is lost.
                        }
                    });
        }
    }
}
