package io.edgetopk.cli.fault;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;

/**
 * A TCP proxy from one node to one port of another, which holds bytes while their direction is blocked.
 *
 * <p>The kernel acknowledges what a proxy holds, so the sender's TCP_USER_TIMEOUT cannot expire. The proxy models it:
 * it closes the sender's socket once bytes have been held for {@code userTimeout}.
 */
final class ProxyRoute implements Closeable {
    private static final long POLL_INTERVAL_MS = 5;

    /** The condition of the traffic from one node to another. */
    static final class Direction {
        volatile boolean blocked;
        volatile boolean blocksDatagrams;
        volatile Duration delay = Duration.ZERO;
    }

    private final ServerSocket listener = new ServerSocket();
    private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
    private final DatagramProxy datagrams;
    private final InetSocketAddress target;
    private final Direction forward;
    private final Direction backward;
    private final Duration userTimeout;
    private final ExecutorService executor;

    ProxyRoute(
            InetSocketAddress address,
            InetSocketAddress target,
            Direction forward,
            Direction backward,
            Duration userTimeout,
            ExecutorService executor)
            throws IOException {
        this.target = target;
        this.forward = forward;
        this.backward = backward;
        this.userTimeout = userTimeout;
        this.executor = executor;
        listener.setReuseAddress(true);
        listener.bind(address);
        datagrams = new DatagramProxy(address, target, forward, backward, executor);
        executor.execute(this::acceptConnections);
    }

    /** Blocks the open connections forever and tells neither end, as a firewall does. Returns their number. */
    int dropConnections() {
        connections.forEach(connection -> connection.dropped = true);
        return connections.size();
    }

    void changeDatagramAddresses() {
        datagrams.dropMappings();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        datagrams.close();
        connections.forEach(Connection::closeBothEnds);
    }

    private void acceptConnections() {
        try {
            while (true) {
                var connection = new Connection(listener.accept());
                connections.add(connection);
                executor.execute(connection::connectAndCopy);
            }
        } catch (IOException e) {
            // The listener was closed.
        }
    }

    private final class Connection {
        private final Socket client;
        private final Socket server = new Socket();
        private volatile boolean dropped;

        Connection(Socket client) {
            this.client = client;
        }

        void connectAndCopy() {
            try {
                waitUntilOpen(client, forward);
                server.connect(target);
                server.setTcpNoDelay(true);
                client.setTcpNoDelay(true);
                executor.execute(() -> copyBytes(server, client, backward));
                copyBytes(client, server, forward);
            } catch (IOException | InterruptedException e) {
                closeBothEnds();
            }
        }

        private void copyBytes(Socket sender, Socket receiver, Direction direction) {
            byte[] buffer = new byte[64 * 1024];
            try {
                try {
                    InputStream input = sender.getInputStream();
                    for (int length; (length = input.read(buffer)) >= 0; ) {
                        Thread.sleep(direction.delay.toMillis());
                        waitUntilOpen(sender, direction);
                        receiver.getOutputStream().write(buffer, 0, length);
                    }
                } catch (IOException e) {
                    // One end is gone. The other learns of it only when this direction is open.
                }
                waitUntilOpen(sender, direction);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
            closeBothEnds();
        }

        private void waitUntilOpen(Socket sender, Direction direction) throws InterruptedException {
            long startNs = System.nanoTime();
            while (dropped || direction.blocked) {
                if (Duration.ofNanos(System.nanoTime() - startNs).compareTo(userTimeout) > 0) {
                    closeSocket(sender);
                }
                Thread.sleep(POLL_INTERVAL_MS);
            }
        }

        void closeBothEnds() {
            connections.remove(this);
            closeSocket(client);
            closeSocket(server);
        }

        private static void closeSocket(Socket socket) {
            try (socket) {
                socket.shutdownOutput();
            } catch (IOException e) {
                // Already closed.
            }
        }
    }
}
